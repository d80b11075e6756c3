package squall.simulation;

import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;

import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import java.time.Clock;
import java.time.Instant;
import java.util.Date;
import org.junit.jupiter.api.Test;

/** The simulation steps the servers' wall clocks. This is why it need not step a worker's. */
final class WallClockTest {
  @Test
  void aWorkerReadsTheWallClockOnlyForTheDateInACloudsNotice() {
    noClasses()
        .that()
        .resideOutsideOfPackage("squall.worker.notice")
        .should()
        .callMethod(System.class, "currentTimeMillis")
        .orShould()
        .dependOnClassesThat()
        .belongToAnyOf(Instant.class, Clock.class, Date.class)
        .check(
            new ClassFileImporter()
                .withImportOption(new ImportOption.DoNotIncludeTests())
                .importPackages("squall.worker"));
  }
}
