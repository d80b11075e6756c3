package squall.cli.training;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.nio.file.StandardOpenOption.APPEND;
import static java.nio.file.StandardOpenOption.CREATE;

import java.io.IOException;
import java.lang.classfile.ClassFile;
import java.lang.classfile.ClassFileVersion;
import java.lang.classfile.ClassHierarchyResolver;
import java.lang.classfile.ClassTransform;
import java.lang.classfile.CodeTransform;
import java.lang.classfile.attribute.SourceDebugExtensionAttribute;
import java.nio.file.FileSystem;
import java.nio.file.FileSystems;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;

/**
 * Rewrites a jar's classes as Java 8 class files, with the same code. The ahead-of-time cache
 * leaves out older ones, such as picocli's, and every class that refers to them.
 */
final class UpgradeClasses {
  /** The Apache License asks that each changed file says so. The jar says it too. */
  private static final byte[] NOTICE =
      "Changed by the Squall project: rewritten as Java 8 class files, with the same code.\n"
          .getBytes(UTF_8);

  /** Rewriting a method adds the stack maps that the newer format needs. */
  private static final ClassTransform UPGRADE =
      ClassTransform.transformingMethodBodies(CodeTransform.ACCEPT_ALL)
          .andThen(
              (upgraded, element) ->
                  upgraded.with(
                      element instanceof ClassFileVersion
                          ? ClassFileVersion.of(ClassFile.JAVA_8_VERSION, 0)
                          : element))
          .andThen(
              ClassTransform.endHandler(
                  upgraded -> upgraded.with(SourceDebugExtensionAttribute.of(NOTICE))));

  private UpgradeClasses() {}

  /** Takes the jar, which it replaces, and the package in it. Both must be on the class path. */
  static void main(String[] args) throws IOException {
    ClassFile format = ClassFile.of(classesOfThisProgram());
    try (FileSystem jar = FileSystems.newFileSystem(Path.of(args[0]));
        Stream<Path> files = Files.walk(jar.getPath(args[1]))) {
      for (Path file : files.filter(it -> it.toString().endsWith(".class")).toList()) {
        Files.write(file, format.transformClass(format.parse(Files.readAllBytes(file)), UPGRADE));
      }
      Files.write(jar.getPath("META-INF", "NOTICE"), NOTICE, CREATE, APPEND);
    }
  }

  private static ClassFile.Option classesOfThisProgram() {
    return ClassFile.ClassHierarchyResolverOption.of(
        ClassHierarchyResolver.ofResourceParsing(ClassLoader.getSystemClassLoader()));
  }
}
