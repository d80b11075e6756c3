package squall.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import squall.simulation.Variant.Edit;
import squall.simulation.check.Check;

/** Keeps the edits in step with the code. That bugs are caught takes longer: see plant-bugs. */
final class PlantedBugsTest {
  private static final Path FILE = Path.of("A.java");

  @Test
  void everyVariantAppliesAndCompiles() throws IOException {
    List<Variant> variants = new ArrayList<>();
    PlantedBug.all().forEach(bug -> variants.add(bug.variant()));
    variants.add(Variant.read(Path.of("small-slices.edit")));
    Map<Path, String> sources = Variant.sources();

    List<String> problems = new ArrayList<>();
    for (Variant variant : variants) {
      try {
        new VariantBuild(variant, sources).close();
      } catch (IOException e) {
        problems.add(e.getMessage());
      }
    }

    assertThat(problems).isEmpty();
  }

  @Test
  void everyCheckHasABugThatItMustCatch() throws IOException {
    assertThat(PlantedBug.all())
        .filteredOn(PlantedBug::isForSeeds)
        .extracting(bug -> Check.valueOf(bug.caughtBy()))
        .contains(Check.values());
  }

  @Test
  void everyOtherBugNamesATest() throws IOException {
    List<String> modules = List.of("core", "replication", "server", "worker", "simulation");
    List<String> files =
        Variant.files(modules, "test").stream().map(file -> file.getFileName().toString()).toList();

    assertThat(PlantedBug.all())
        .filteredOn(
            bug ->
                !bug.isForSeeds()
                    && !files.contains(bug.caughtBy().replaceFirst("\\..*|$", ".java")))
        .extracting(PlantedBug::name)
        .isEmpty();
  }

  @Test
  void anEditFindsItsTextHoweverThatIsWrapped() throws IOException {
    Variant variant = new Variant("v", List.of(new Edit("a.b(c, d)", "$e")));

    assertThat(variant.apply(Map.of(FILE, "x = a\n  .b(\n  c,\n  d);")))
        .isEqualTo(Map.of(FILE, "x = $e;"));
  }

  @Test
  void anEditIsRefusedUnlessItsTextOccursOnce() {
    Variant variant = new Variant("v", List.of(new Edit("a++;", "")));

    for (String text : List.of("b++;", "a++; a++;")) {
      assertThatThrownBy(() -> variant.apply(Map.of(FILE, text)))
          .hasMessageContaining("v no longer applies");
    }
  }
}
