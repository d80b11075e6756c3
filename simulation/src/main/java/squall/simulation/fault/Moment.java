package squall.simulation.fault;

import java.util.function.Predicate;
import squall.replication.wire.EntryKind;
import squall.replication.wire.Envelope;

/** A delicate step between two servers, too brief for a fault at a random time to hit often. */
enum Moment {
  CHANGE_OF_MEMBERS(
      message ->
          message.getAppend().getEntriesList().stream()
              .anyMatch(entry -> entry.getKind() == EntryKind.ENTRY_KIND_MEMBERSHIP)),
  VOTE(message -> message.getVote().getGranted() && !message.getVote().getPre()),
  FIRST_ENTRY_OF_A_TERM(
      message ->
          message.getAppend().getEntriesList().stream()
              .anyMatch(entry -> entry.getKind() == EntryKind.ENTRY_KIND_EMPTY)),
  HANDOVER(Envelope::hasTakeOver),
  POLL_ANSWER(Envelope::hasPollAnswer),
  END_OF_A_SNAPSHOT(message -> message.getChunk().hasSaved());

  @SuppressWarnings("ImmutableEnumChecker") // The tests have no state.
  private final Predicate<Envelope> test;

  Moment(Predicate<Envelope> test) {
    this.test = test;
  }

  boolean isMarkedBy(Envelope message) {
    return test.test(message);
  }
}
