package squall.api;

import java.util.Optional;

/** Finds the case of a run that answers for a failed case of an earlier run. */
public final class LaterCases {
  private final SameCases<Integer> own = new SameCases<>(Math::min);
  private final SameCases<Integer> invoked = new SameCases<>(Math::min);

  /** Takes a case with its number in the run. */
  public void add(Case one, int number) {
    CaseId id = CaseId.of(one);
    own.add(id, number);
    if (one.getState() != CaseState.CASE_STATE_SKIPPED) {
      for (String test : CaseNames.invokedBy(one.getName())) {
        long stem = CaseId.of(test, id.places()).stem();
        invoked.add(new CaseId(stem, id.number(), id.places()), number);
      }
    }
  }

  /** The number of the same case, or else of an invocation of it that ran. */
  public Optional<Integer> find(Case failed) {
    CaseId id = CaseId.of(failed);
    return own.find(id).or(() -> invoked.find(id));
  }
}
