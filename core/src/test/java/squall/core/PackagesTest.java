package squall.core;

import static com.tngtech.archunit.base.DescribedPredicate.not;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.belongToAnyOf;
import static com.tngtech.archunit.core.domain.JavaClass.Predicates.resideInAPackage;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.fields;
import static com.tngtech.archunit.lang.syntax.ArchRuleDefinition.noClasses;
import static com.tngtech.archunit.library.Architectures.layeredArchitecture;

import com.tngtech.archunit.base.DescribedPredicate;
import com.tngtech.archunit.core.domain.AccessTarget;
import com.tngtech.archunit.core.domain.JavaClass;
import com.tngtech.archunit.core.domain.JavaClasses;
import com.tngtech.archunit.core.domain.JavaFieldAccess;
import com.tngtech.archunit.core.domain.JavaMethodCall;
import com.tngtech.archunit.core.domain.JavaModifier;
import com.tngtech.archunit.core.importer.ClassFileImporter;
import com.tngtech.archunit.core.importer.ImportOption;
import org.junit.jupiter.api.Test;
import squall.core.replay.OldAvoidances;
import squall.core.replay.OldCancels;
import squall.core.replay.OldStartedImage;
import squall.core.replay.Watches;
import squall.core.state.ApplyContext;
import squall.core.state.PartitionView;
import squall.core.state.batch.Batch;
import squall.core.state.batch.BatchSettings;
import squall.core.state.batch.Batches;
import squall.core.state.batch.LengthIndex;
import squall.core.state.batch.SingleJob;
import squall.core.state.files.ObjectRecords;
import squall.core.state.queue.Bucket;
import squall.core.state.running.Started;
import squall.core.state.usage.RecentUse;

/** Who may write what. */
final class PackagesTest {
  private static final JavaClasses CORE =
      new ClassFileImporter()
          .withImportOption(new ImportOption.DoNotIncludeTests())
          .withImportOption(location -> !location.contains("/proto/"))
          .importPackages("squall.core");

  /** With the parts of it that read the data of earlier releases. */
  private static final DescribedPredicate<JavaClass> STATE =
      resideInAPackage("squall.core.state..")
          .or(
              belongToAnyOf(
                  OldAvoidances.class, OldCancels.class, OldStartedImage.class, Watches.class));

  @Test
  void eachPackageUsesOnlyThoseBelowIt() {
    layeredArchitecture()
        .consideringOnlyDependenciesInLayers()
        .layer("root")
        .definedBy("squall.core")
        .layer("command")
        .definedBy("squall.core.command")
        .layer("query")
        .definedBy("squall.core.query")
        .layer("state")
        .definedBy("squall.core.state..")
        .layer("failures")
        .definedBy("squall.core.failures")
        .layer("compare")
        .definedBy("squall.core.compare")
        .layer("filter")
        .definedBy("squall.core.filter")
        .layer("model")
        .definedBy("squall.core.model")
        .whereLayer("command")
        .mayOnlyAccessLayers("query", "state", "model")
        .whereLayer("query")
        .mayOnlyAccessLayers("state", "compare", "filter", "model")
        .whereLayer("compare")
        .mayOnlyAccessLayers("failures", "filter")
        .whereLayer("failures")
        .mayOnlyAccessLayers("filter", "model")
        .whereLayer("filter")
        .mayOnlyAccessLayers("model")
        .whereLayer("state")
        .mayOnlyAccessLayers("model")
        .whereLayer("model")
        .mayNotAccessAnyLayer()
        .check(CORE);
  }

  @Test
  void onlyTheStateTouchesFieldsThatCanBeWritten() {
    fields()
        .that()
        .arePublic()
        .and()
        .areDeclaredInClassesThat(not(STATE))
        .should()
        .beFinal()
        .check(CORE);
    noClasses()
        .that(not(STATE))
        .should()
        .accessFieldWhere(
            DescribedPredicate.<JavaFieldAccess>describe(
                "the state may write it",
                access ->
                    STATE.test(access.getTargetOwner())
                        && !is(JavaModifier.FINAL, access.getTarget())))
        .check(CORE);
  }

  /** Commands and queries hold these, whose changes must go through the state's own steps. */
  @Test
  void onlyTheStateChangesAJobOrABatch() {
    var held = belongToAnyOf(Batch.class, Bucket.class, Started.class);
    noClasses()
        .that(not(STATE))
        .should()
        .callMethodWhere(
            DescribedPredicate.<JavaMethodCall>describe(
                "it returns nothing",
                call ->
                    held.test(call.getTargetOwner())
                        && call.getTarget().getRawReturnType().isEquivalentTo(void.class)))
        .check(CORE);
  }

  @Test
  void queriesSeeOnlyViews() {
    var views =
        belongToAnyOf(
            PartitionView.class,
            ApplyContext.class,
            Batch.class,
            Batches.Slice.class,
            Bucket.class,
            BatchSettings.class,
            SingleJob.class,
            Started.class,
            RecentUse.class,
            ObjectRecords.Reader.class,
            LengthIndex.Block.class);
    noClasses()
        .that()
        .resideInAPackage("squall.core.query")
        .should()
        .callMethodWhere(
            DescribedPredicate.<JavaMethodCall>describe(
                "it may change state",
                call ->
                    resideInAPackage("squall.core.state..")
                            .and(not(views))
                            .test(call.getTargetOwner())
                        && !is(JavaModifier.STATIC, call.getTarget())))
        .check(CORE);
  }

  private static boolean is(JavaModifier modifier, AccessTarget target) {
    return target.resolveMember().orElseThrow().getModifiers().contains(modifier);
  }
}
