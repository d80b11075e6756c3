package squall.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.hash.Hashing;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Stream;
import squall.api.OwedCase.Kind;
import squall.api.OwedCase.Standing;

/**
 * Holds work to a failure that it did not know of, since a lost lease's holder told of that only
 * later. Servers ask it of a pass, and workers of the work in a checkpoint. Where the trail cannot
 * tell, the failure may have been missed.
 */
public final class CaseTrails {
  /** The {@code heard_in_epoch} of word that came after its job had ended. */
  public static final int AFTER_END = Integer.MAX_VALUE;

  private record Part(CaseTrail.Part sent, Set<Integer> passed, Set<Integer> skipped) {}

  private final List<Part> parts;

  public CaseTrails(CaseTrail trail) {
    parts =
        trail.getPartsList().stream()
            .map(
                it -> new Part(it, Set.copyOf(it.getPassedList()), Set.copyOf(it.getSkippedList())))
            .toList();
  }

  /** Those of some late failures that a pass has not surely answered. */
  public static List<OwedCase> missedBy(CaseReport pass, List<OwedCase> late) {
    CaseTrails work = new CaseTrails(pass.getTrail());
    // A worker that keeps no trail gives only counts.
    boolean hasUnknownSkips = !pass.hasTrail() && pass.getCounts().getSkipped() > 0;
    return late.stream()
        .filter(it -> !work.hasPassed(it))
        .filter(it -> hasUnknownSkips || work.mayHaveSkipped(it) || mustPass(it))
        .filter(it -> !work.answersCrash(it))
        .toList();
  }

  private static boolean mustPass(OwedCase late) {
    return late.getStanding() != Standing.STANDING_UNSPECIFIED;
  }

  public boolean hasPassed(OwedCase late) {
    return since(late).anyMatch(it -> !Collections.disjoint(it.passed, late.getClearedByList()));
  }

  /** Only work that began before the word came counts, since its worker has judged the rest. */
  public boolean mayHaveSkipped(OwedCase late) {
    return since(late)
        .filter(it -> it.sent.getEpoch() <= late.getHeardInEpoch())
        .anyMatch(it -> mayHaveSkipped(it, late));
  }

  private static boolean mayHaveSkipped(Part part, OwedCase late) {
    if (CaseNames.scope(late.getFailed()).isPresent()) {
      return part.sent.getSkipsUndeclared();
    }
    if (late.getKind() == Kind.KIND_SUBTEST || !late.getProgram().isEmpty()) {
      // Its true name is not known.
      return part.sent.getSkipsMore() || !part.skipped.isEmpty();
    }
    String name = late.getFailed().getName();
    return part.sent.getSkipsMore()
        || Stream.concat(names(name), CaseNames.scopesOf(name).stream().map(CaseTrails::ofScope))
            .anyMatch(part.skipped::contains);
  }

  private boolean answersCrash(OwedCase late) {
    Set<Integer> before = late.getNewPasses() == 0 ? Set.of() : Set.copyOf(late.getPassedList());
    return late.getKind() == Kind.KIND_CRASH
        && late.getFailed().getScope().isEmpty()
        && late.getReportsCount() + late.getLeastPasses() == 0
        && !mayHaveSkipped(late)
        && since(late).anyMatch(it -> !before.containsAll(it.passed));
  }

  private Stream<Part> since(OwedCase late) {
    return parts.stream()
        .filter(it -> !late.getRun().isEmpty() || it.sent.getEpoch() > late.getEpoch());
  }

  /** What a trail lists for a skipped case. A stand-in that the job declares hides no other. */
  public static List<Integer> hashesOfSkip(Case skip, boolean isDeclared) {
    Optional<String> scope = CaseNames.scope(skip).filter(it -> !isDeclared);
    return Stream.concat(names(skip.getName()), scope.stream().map(CaseTrails::ofScope)).toList();
  }

  private static Stream<Integer> names(String name) {
    return Stream.concat(Stream.of(CaseNames.stem(name)), CaseNames.invokedBy(name).stream())
        .map(CaseTrails::hash);
  }

  private static int ofScope(String scope) {
    return hash("scope " + scope);
  }

  private static int hash(String text) {
    return Hashing.murmur3_32_fixed().hashString(text, UTF_8).asInt();
  }
}
