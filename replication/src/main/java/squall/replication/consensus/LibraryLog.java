package squall.replication.consensus;

import static squall.replication.consensus.LibraryEndpoint.NOBODY;
import static squall.replication.consensus.LibraryMessages.MODEL;

import com.google.common.collect.ImmutableList;
import com.google.protobuf.ByteString;
import io.microraft.MembershipChangeMode;
import io.microraft.RaftEndpoint;
import io.microraft.model.groupop.UpdateRaftGroupMembersOp;
import io.microraft.model.log.LogEntry;
import io.microraft.model.log.RaftGroupMembersView;
import io.microraft.model.log.SnapshotEntry;
import io.microraft.model.persistence.RaftTermPersistentState;
import io.microraft.persistence.NopRaftStore;
import io.microraft.persistence.RestoredRaftState;
import io.microraft.statemachine.StateMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import squall.replication.log.GroupLog;
import squall.replication.log.StoredEntry;
import squall.replication.wire.EntryKind;
import squall.replication.wire.Membership;
import squall.replication.wire.TermStart;

/**
 * The library's store and state machine, over a {@link GroupLog}. The library keeps its log on the
 * heap, snapshots by count, and swallows what a state machine throws. So its entries only point at
 * ours, its snapshots are empty, and applying an entry only notes that it is committed.
 *
 * <p>As a {@link NopRaftStore} this is never asked to flush, which would block the loop. The
 * library then counts the leader's log as synced, and is told only of what a true majority has
 * synced.
 */
final class LibraryLog extends NopRaftStore implements StateMachine {
  private final GroupLog log;
  private final Supplier<TermStart> termStart;
  private long lastCommitted;

  LibraryLog(GroupLog log, Supplier<TermStart> termStart) {
    this.log = log;
    this.termStart = termStart;
  }

  /** The last entry known committed, leaving changes of membership aside. */
  long lastCommitted() {
    return lastCommitted;
  }

  /** The log as a snapshot at its commit index and the entries after it, with the vote spent. */
  RestoredRaftState restore(LibraryEndpoint self) {
    List<LogEntry> entries = new ArrayList<>();
    for (long index = log.commit() + 1; index <= log.lastIndex(); index++) {
      entries.add(toLibrary(log.entry(index)));
    }
    SnapshotEntry snapshot =
        MODEL
            .createSnapshotEntryBuilder()
            .setIndex(log.commit())
            .setTerm(log.termAt(log.commit()))
            .setSnapshotChunks(List.of())
            .setGroupMembersView(view(log.membershipAt(log.commit())))
            .build();
    return new RestoredRaftState(
        MODEL
            .createRaftEndpointPersistentStateBuilder()
            .setLocalEndpoint(self)
            .setVoting(true)
            .build(),
        view(Membership.newBuilder().addVoters(NOBODY.name()).build()),
        MODEL
            .createRaftTermPersistentStateBuilder()
            .setTerm(log.term())
            .setVotedFor(NOBODY)
            .build(),
        snapshot,
        entries);
  }

  static LogEntry toLibrary(StoredEntry entry) {
    Membership membership = entry.membership();
    Object operation =
        membership == null
            ? entry
            : MODEL
                .createUpdateRaftGroupMembersOpBuilder()
                .setMembers(members(membership))
                .setVotingMembers(LibraryEndpoint.all(membership.getVotersList()))
                .setEndpoint(NOBODY)
                .setMode(MembershipChangeMode.ADD_LEARNER)
                .build();
    return MODEL
        .createLogEntryBuilder()
        .setIndex(entry.index())
        .setTerm(entry.term())
        .setOperation(operation)
        .build();
  }

  @Override
  public void persistAndFlushTerm(RaftTermPersistentState state) {
    log.raiseTerm(state.getTerm());
  }

  @Override
  public void persistLogEntries(List<LogEntry> entries) {
    log.append(entries.stream().map(this::fromLibrary).toList());
  }

  @Override
  public Object runOperation(long index, Object operation) {
    lastCommitted = index;
    return operation;
  }

  @Override
  public Object getNewTermOperation() {
    return EntryKind.ENTRY_KIND_EMPTY;
  }

  @Override
  public void takeSnapshot(long index, Consumer<Object> chunks) {}

  @Override
  public void installSnapshot(long index, List<Object> chunks) {}

  private StoredEntry fromLibrary(LogEntry entry) {
    return switch (entry.getOperation()) {
      case StoredEntry own -> own;
      case EntryKind kind -> {
        boolean first = entry.getTerm() > log.lastTerm();
        ByteString body = first ? termStart.get().toByteString() : ByteString.EMPTY;
        yield new StoredEntry(entry.getIndex(), entry.getTerm(), kind, body);
      }
      case UpdateRaftGroupMembersOp change -> StoredEntry.of(membership(entry, change));
      default -> throw new IllegalStateException("an unknown operation in " + entry);
    };
  }

  private Membership membership(LogEntry entry, UpdateRaftGroupMembersOp change) {
    Membership.Builder membership =
        Membership.newBuilder().setIndex(entry.getIndex()).setTerm(entry.getTerm());
    for (RaftEndpoint member : change.getMembers()) {
      if (change.getVotingMembers().contains(member)) {
        membership.addVoters(LibraryEndpoint.nameOf(member));
      } else {
        membership.addLearners(LibraryEndpoint.nameOf(member));
      }
    }
    if (Set.copyOf(membership.getVotersList())
        .equals(Set.copyOf(log.membership().getVotersList()))) {
      membership.setVotersIndex(log.votersIndexAt(log.lastIndex()));
    }
    return membership.setEra(log.era()).build();
  }

  private static RaftGroupMembersView view(Membership membership) {
    return MODEL
        .createRaftGroupMembersViewBuilder()
        .setLogIndex(membership.getIndex())
        .setMembers(members(membership))
        .setVotingMembers(LibraryEndpoint.all(membership.getVotersList()))
        .build();
  }

  private static List<RaftEndpoint> members(Membership membership) {
    return ImmutableList.<RaftEndpoint>builder()
        .addAll(LibraryEndpoint.all(membership.getVotersList()))
        .addAll(LibraryEndpoint.all(membership.getLearnersList()))
        .build();
  }
}
