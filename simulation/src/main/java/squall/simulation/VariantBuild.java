package squall.simulation;

import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import java.io.ByteArrayOutputStream;
import java.io.File;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import javax.tools.ToolProvider;

/** The classes that a {@link Variant} changes, in a scratch folder. All others are this build's. */
final class VariantBuild implements AutoCloseable {
  private static final String CLASS_PATH = System.getProperty("java.class.path");
  private static final String RUN_TESTS = "squall.simulation.RunTests";

  /** What the modules' tests add to the class path. */
  private static final String TESTS = System.getProperty("squall.tests", "");

  private final Path folder;

  VariantBuild(Variant variant, Map<Path, String> sources) throws IOException {
    Map<Path, String> edited = variant.apply(sources);
    folder = Files.createTempDirectory("squall-variant");
    List<String> arguments =
        new ArrayList<>(List.of("-proc:none", "-cp", CLASS_PATH, "-d", folder.toString()));
    for (Map.Entry<Path, String> source : edited.entrySet()) {
      Path file = Files.createTempDirectory(folder, "src").resolve(source.getKey().getFileName());
      arguments.add(Files.writeString(file, source.getValue()).toString());
    }
    ByteArrayOutputStream errors = new ByteArrayOutputStream();
    String[] all = arguments.toArray(String[]::new);
    if (ToolProvider.getSystemJavaCompiler().run(null, errors, errors, all) != 0) {
      close();
      throw new IOException(
          variant.name() + " does not compile: " + errors.toString(StandardCharsets.UTF_8));
    }
  }

  /** A {@link Simulator} with these classes. A {@code brief} one has no optimising compiler. */
  ProcessBuilder simulate(boolean brief, List<String> arguments) {
    return java(
        brief, List.of(folder.toString(), CLASS_PATH), Simulator.class.getName(), arguments);
  }

  /** Runs the tests of a {@code CLASS}, or one {@code CLASS.METHOD}, with these classes. */
  ProcessBuilder test(String name) {
    return java(true, List.of(folder.toString(), CLASS_PATH, TESTS), RUN_TESTS, List.of(name));
  }

  static ProcessBuilder testUnchanged(String name) {
    return java(true, List.of(CLASS_PATH, TESTS), RUN_TESTS, List.of(name));
  }

  private static ProcessBuilder java(
      boolean brief, List<String> classPath, String main, List<String> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-XX:TieredStopAtLevel=" + (brief ? 1 : 4));
    command.addAll(List.of("-cp", String.join(File.pathSeparator, classPath), main));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  @Override
  public void close() throws IOException {
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
