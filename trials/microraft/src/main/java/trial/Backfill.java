package trial;

import io.microraft.RaftEndpoint;
import io.microraft.model.log.LogEntry;
import io.microraft.model.message.*;
import java.util.*;

/** Leader side: for a follower that is behind, replaces the library's request with entries from our own log. */
final class Backfill {
  private record Position(int term, long index) {}
  private final Map<RaftEndpoint, Position> behind = new HashMap<>();

  /** {@code committed} is the sender's last index known committed, carried in our envelope. */
  void received(RaftMessage m, long committed) {
    if (m instanceof AppendEntriesFailureResponse || m instanceof InstallSnapshotResponse) {
      behind.put(m.getSender(), new Position(m.getTerm(), committed));
    } else if (m instanceof AppendEntriesSuccessResponse s) {
      behind.put(m.getSender(), new Position(m.getTerm(), s.getLastLogIndex()));
    }
  }

  RaftMessage rewrite(RaftEndpoint to, RaftMessage m, NavigableMap<Long, LogEntry> log, long committed) {
    Position p = behind.get(to);
    if (p == null || p.term != m.getTerm() || !log.containsKey(Math.max(1, p.index))) return m;
    long flow;
    if (m instanceof AppendEntriesRequest a && a.getPreviousLogIndex() > p.index) flow = a.getFlowControlSequenceNumber();
    else if (m instanceof InstallSnapshotRequest s && s.isSenderLeader()) flow = s.getFlowControlSequenceNumber();
    else return m;
    return Node.F.createAppendEntriesRequestBuilder().setGroupId(m.getGroupId()).setSender(m.getSender()).setTerm(m.getTerm())
        .setPreviousLogIndex(p.index).setPreviousLogTerm(p.index == 0 ? 0 : log.get(p.index).getTerm())
        .setLogEntries(List.copyOf(log.subMap(p.index, false, p.index + 1000, true).values()))
        .setCommitIndex(committed).setFlowControlSequenceNumber(flow).build();
  }
}
