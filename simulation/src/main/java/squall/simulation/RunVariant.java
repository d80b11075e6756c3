package squall.simulation;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** Runs the {@link Simulator} on a variant. The arguments are its file, then the simulator's. */
public final class RunVariant {
  private RunVariant() {}

  public static void main(String[] args) throws IOException, InterruptedException {
    int status;
    try (VariantBuild build = new VariantBuild(Variant.read(Path.of(args[0])), Variant.sources())) {
      List<String> rest = List.of(args).subList(1, args.length);
      status = build.simulate(false, rest).inheritIO().start().waitFor();
    }
    System.exit(status);
  }
}
