package squall.replication.consensus;

import io.microraft.model.RaftModelFactory;
import io.microraft.model.impl.DefaultRaftModelFactory;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.PreVoteRequest;
import io.microraft.model.message.PreVoteResponse;
import io.microraft.model.message.RaftMessage;
import io.microraft.model.message.TriggerLeaderElectionRequest;
import io.microraft.model.message.VoteRequest;
import io.microraft.model.message.VoteResponse;
import java.util.List;
import org.jspecify.annotations.Nullable;
import squall.replication.wire.Ballot;
import squall.replication.wire.Envelope;
import squall.replication.wire.TakeOver;
import squall.replication.wire.Vote;

/** Turns the library's messages into ours, and makes the library's, from one sender in one term. */
record LibraryMessages(Object group, LibraryEndpoint sender, int term) {
  static final RaftModelFactory MODEL = new DefaultRaftModelFactory();

  /** Matches no request, so the library goes on waiting and builds no more of its own. */
  private static final long NO_REQUEST = -1;

  /** Null for all but the messages of elections. */
  static Envelope.@Nullable Builder toWire(RaftMessage message) {
    Envelope.Builder out = Envelope.newBuilder().setTerm(message.getTerm());
    return switch (message) {
      case PreVoteRequest m ->
          out.setBallot(ballot(m.getLastLogIndex(), m.getLastLogTerm()).setPre(true));
      case VoteRequest m ->
          out.setBallot(ballot(m.getLastLogIndex(), m.getLastLogTerm()).setInvited(!m.isSticky()));
      case PreVoteResponse m ->
          out.setVote(Vote.newBuilder().setPre(true).setGranted(m.isGranted()));
      case VoteResponse m -> out.setVote(Vote.newBuilder().setGranted(m.isGranted()));
      case TriggerLeaderElectionRequest m ->
          out.setTakeOver(
              TakeOver.newBuilder()
                  .setLastIndex(m.getLastLogIndex())
                  .setLastTerm(m.getLastLogTerm()));
      default -> null;
    };
  }

  private static Ballot.Builder ballot(long lastIndex, int lastTerm) {
    return Ballot.newBuilder().setLastIndex(lastIndex).setLastTerm(lastTerm);
  }

  RaftMessage ballot(Ballot ballot) {
    if (ballot.getPre()) {
      return MODEL
          .createPreVoteRequestBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(term)
          .setLastLogIndex(ballot.getLastIndex())
          .setLastLogTerm(ballot.getLastTerm())
          .build();
    }
    return MODEL
        .createVoteRequestBuilder()
        .setGroupId(group)
        .setSender(sender)
        .setTerm(term)
        .setLastLogIndex(ballot.getLastIndex())
        .setLastLogTerm(ballot.getLastTerm())
        .setSticky(!ballot.getInvited())
        .build();
  }

  RaftMessage vote(Vote vote) {
    if (vote.getPre()) {
      return MODEL
          .createPreVoteResponseBuilder()
          .setGroupId(group)
          .setSender(sender)
          .setTerm(term)
          .setGranted(vote.getGranted())
          .build();
    }
    return MODEL
        .createVoteResponseBuilder()
        .setGroupId(group)
        .setSender(sender)
        .setTerm(term)
        .setGranted(vote.getGranted())
        .build();
  }

  RaftMessage takeOver(TakeOver request) {
    return MODEL
        .createTriggerLeaderElectionRequestBuilder()
        .setGroupId(group)
        .setSender(sender)
        .setTerm(term)
        .setLastLogIndex(request.getLastIndex())
        .setLastLogTerm(request.getLastTerm())
        .build();
  }

  RaftMessage append(long previousIndex, int previousTerm, List<LogEntry> entries, long commit) {
    return MODEL
        .createAppendEntriesRequestBuilder()
        .setGroupId(group)
        .setSender(sender)
        .setTerm(term)
        .setPreviousLogIndex(previousIndex)
        .setPreviousLogTerm(previousTerm)
        .setLogEntries(entries)
        .setCommitIndex(commit)
        .build();
  }

  RaftMessage ack(long index) {
    return MODEL
        .createAppendEntriesSuccessResponseBuilder()
        .setGroupId(group)
        .setSender(sender)
        .setTerm(term)
        .setLastLogIndex(index)
        .setFlowControlSequenceNumber(NO_REQUEST)
        .build();
  }
}
