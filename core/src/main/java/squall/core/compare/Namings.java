package squall.core.compare;

import squall.api.CaseNames;

/**
 * Workers of 0.4.0 list no subtests, number namesakes by their order and know fewer stand-ins. This
 * refuses a comparison whose answer that may have changed. Both sweeps' threads add to it.
 */
final class Namings {
  private volatile String ofOldWorker = "";
  private volatile boolean anyFullyNamed;
  private volatile boolean anyNamedOtherwise;

  void add(Tests.Test test) {
    String name = test.name();
    if (!test.job().getResult().hasReport()) {
      return;
    }
    if (!name.isEmpty()) {
      if (name.contains(CaseNames.SUBTEST)
          || !CaseNames.stem(name).equals(name)
          || CaseNames.scope(test.one()).isPresent()) {
        anyNamedOtherwise = true;
      }
    } else if (test.job().getResult().getReport().getFullyNamed()) {
      anyFullyNamed = true;
    } else if (test.job().getResult().getReport().getCounts().getTotal() > 0) {
      ofOldWorker = test.job().getId();
    }
  }

  /** A test that seems missing may only have another name. */
  void requireAlike(boolean anyMissing) {
    if (!ofOldWorker.isEmpty() && anyFullyNamed && (anyNamedOtherwise || anyMissing)) {
      throw new Comparison.Unsettled(
          ("The cases of %s are named as by a worker of 0.4.0, and cannot all be paired with newer"
                  + " ones. Run its sweep again on upgraded workers, or compare with --by-job.")
              .formatted(ofOldWorker));
    }
  }
}
