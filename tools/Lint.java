import javax.tools.JavaCompiler;
import javax.tools.ToolProvider;

static final List<String> OPTIONS =
    List.of(
        "-Xplugin:ErrorProne -Xep:NullAway:ERROR -XepOpt:NullAway:AnnotatedPackages=squall"
            + " -XepOpt:NullAway:JSpecifyMode=true",
        "-Werror",
        "-XDcompilePolicy=simple",
        "--should-stop=ifError=FLOW",
        "--should-stop=ifNoError=FLOW", // No class files are written.
        "-proc:none",
        "-implicit:none",
        "-encoding",
        "UTF-8");

/** Some of a module's main or test sources, and the folder that Maven compiled them into. */
record Sources(Path module, Path classes, List<Path> files) {}

/**
 * Runs Error Prone and NullAway on the modules' sources under the given paths, which commas
 * separate. It reads the classes that Maven has compiled, so no module waits for another.
 */
void main(String[] args) throws Exception {
  List<Path> chosen = Stream.of(args[0].split(",")).map(this::absolute).toList();
  List<Sources> all = new ArrayList<>();
  try (var folders = Files.list(absolute("."))) {
    for (Path module : folders.filter(folder -> Files.exists(folder.resolve("pom.xml"))).toList()) {
      all.add(sources(module, "src/main/java", "target/classes", chosen));
      all.add(sources(module, "src/test/java", "target/test-classes", chosen));
    }
  }
  all.removeIf(sources -> sources.files().isEmpty());
  all.sort(Comparator.comparing(sources -> -sources.files().size()));
  boolean clean = true;
  int threads = Math.min(4, Runtime.getRuntime().availableProcessors());
  try (var pool = Executors.newFixedThreadPool(threads)) {
    for (var result : all.stream().map(sources -> pool.submit(() -> lint(sources))).toList()) {
      clean &= result.get();
    }
  }
  IO.println("Linted " + all.stream().mapToInt(each -> each.files().size()).sum() + " Java files.");
  System.exit(clean ? 0 : 1);
}

Path absolute(String path) {
  return Path.of(path).toAbsolutePath().normalize();
}

Sources sources(Path module, String folder, String classes, List<Path> chosen) throws IOException {
  Path root = module.resolve(folder);
  try (var files = Files.isDirectory(root) ? Files.walk(root) : Stream.<Path>empty()) {
    return new Sources(
        module,
        module.resolve(classes),
        files
            .filter(file -> file.toString().endsWith(".java"))
            .filter(file -> chosen.stream().anyMatch(file::startsWith))
            .toList());
  }
}

/** Returns whether the sources are clean, and prints what is not. */
boolean lint(Sources sources) throws IOException {
  Path target = sources.module().resolve("target");
  String classpath =
      String.join(
          File.pathSeparator,
          sources.classes().toString(),
          target.resolve("classes").toString(),
          Files.readString(target.resolve("test-classpath")));
  List<String> options = new ArrayList<>(OPTIONS);
  options.addAll(List.of("--release", releaseOf(sources.classes()), "-cp", classpath));
  options.addAll(List.of("-processorpath", System.getProperty("java.class.path")));
  JavaCompiler javac = ToolProvider.getSystemJavaCompiler();
  var findings = new StringWriter();
  try (var files = javac.getStandardFileManager(null, null, null)) {
    var units = files.getJavaFileObjectsFromPaths(sources.files());
    return javac.getTask(findings, files, null, options, null, units).call();
  } finally {
    IO.print(findings);
  }
}

/** The release of Java that Maven compiled for, since some checks suggest newer features. */
String releaseOf(Path classes) throws IOException {
  try (var files = Files.walk(classes)) {
    Path any = files.filter(file -> file.toString().endsWith(".class")).findAny().orElseThrow();
    return String.valueOf(ClassFile.of().parse(any).majorVersion() - 44);
  }
}
