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
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(ManagementFactory.getRuntimeMXBean().getInputArguments());
    command.add("-XX:TieredStopAtLevel=" + (brief ? 1 : 4));
    command.addAll(
        List.of("-cp", folder + File.pathSeparator + CLASS_PATH, Simulator.class.getName()));
    command.addAll(arguments);
    return new ProcessBuilder(command);
  }

  @Override
  public void close() throws IOException {
    MoreFiles.deleteRecursively(folder, RecursiveDeleteOption.ALLOW_INSECURE);
  }
}
