package trial;

import io.microraft.*;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.model.message.*;
import io.microraft.statemachine.StateMachine;
import io.microraft.transport.Transport;
import java.time.*;
import java.util.*;
import java.util.concurrent.TimeUnit;
import java.util.function.*;

/** Unmodified MicroRaft 0.9, N voters, no crash and no disk loss: only partitions and one removal. */
public class Even extends Clock {
  record Peer(int n) implements RaftEndpoint { public Object getId() { return n; } }
  record Ev(long at, long seq, Runnable r) {}
  PriorityQueue<Ev> q = new PriorityQueue<>(Comparator.comparingLong(Ev::at).thenComparingLong(Ev::seq));
  long now = 1_000_000, seq; Random rnd; N[] ns; int[] side;
  public long millis() { return now; } public Instant instant() { return Instant.ofEpochMilli(now); }
  public ZoneId getZone() { return ZoneOffset.UTC; } public Clock withZone(ZoneId z) { return this; }
  void run(long ms) { long e = now + ms; while (!q.isEmpty() && q.peek().at <= e) { Ev v = q.poll(); now = v.at; v.r.run(); } now = e; }
  class N implements RaftNodeExecutor, Transport, StateMachine {
    int id; RaftNode node; TreeMap<Long, Object> applied = new TreeMap<>();
    public void execute(Runnable r) { schedule(r, 0, TimeUnit.MILLISECONDS); } public void submit(Runnable r) { execute(r); }
    public void schedule(Runnable r, long d, TimeUnit u) { q.add(new Ev(now + u.toMillis(d), seq++, r)); }
    public boolean isReachable(RaftEndpoint e) { return true; }
    public void send(RaftEndpoint t, RaftMessage m) { int to = ((Peer) t).n; if (side[to] == side[id]) q.add(new Ev(now + 1 + rnd.nextInt(5), seq++, () -> { if (side[to] == side[id]) ns[to].receive(m); })); }
    /** With four voters, an acknowledgement is held until a second follower has acknowledged as much. Writes only. */
    Map<RaftEndpoint, AppendEntriesSuccessResponse> latest = new HashMap<>(); List<AppendEntriesSuccessResponse> held = new ArrayList<>();
    void receive(RaftMessage m) {
      if (!gate || !(m instanceof AppendEntriesSuccessResponse s) || node.getEffectiveMembers().getVotingMembers().size() != 4) { node.handle(m); return; }
      latest.put(s.getSender(), s); held.add(s);
      held.removeIf(h -> { boolean ok = latest.values().stream().anyMatch(o -> !o.getSender().equals(h.getSender()) && o.getTerm() == h.getTerm() && o.getLastLogIndex() >= h.getLastLogIndex()); if (ok) node.handle(h); return ok; });
    }
    public Object runOperation(long i, Object op) { applied.put(i, op); return op; }
    public void takeSnapshot(long i, Consumer<Object> c) {} public void installSnapshot(long i, List<Object> c) {}
    public Object getNewTermOperation() { return "noop"; }
  }
  int leader(IntPredicate in) { for (N n : ns) if (in.test(n.id) && new Peer(n.id).equals(n.node.getTerm().getLeaderEndpoint())) return n.id; return -1; }
  String go(int seed, int size) {
    rnd = new Random(seed); ns = new N[size]; side = new int[size];
    List<RaftEndpoint> all = new ArrayList<>(); for (int i = 0; i < size; i++) all.add(new Peer(i));
    var cfg = RaftConfig.newBuilder().setLeaderHeartbeatPeriodSecs(1).setLeaderHeartbeatTimeoutSecs(2).build();
    for (int i = 0; i < size; i++) { N n = ns[i] = new N(); n.id = i;
      n.node = RaftNode.newBuilder().setGroupId(0).setConfig(cfg).setClock(this).setRandom(new Random(rnd.nextLong())).setExecutor(n).setTransport(n).setStateMachine(n).setLocalEndpoint(all.get(i)).setInitialGroupMembers(all).build(); n.node.start(); }
    run(10_000);
    int a = leader(i -> true); if (a < 0) return "no first leader";
    if (ns[a].applied.isEmpty()) return "nothing committed";
    int x = (a + 1) % size; side[a] = 1;                       // the leader is cut off, and proposes to remove x
    ns[a].node.changeMembership(new Peer(x), MembershipChangeMode.REMOVE_MEMBER, 0);
    int d = -1; for (int t = 0; t < 30_000 && d < 0; t++) { run(1); d = leader(i -> i != a); }
    if (d < 0) return "no second leader";
    int c = -1; for (int i = 0; i < size; i++) if (i != a && i != d && i != x) c = i;
    side[c] = 1;                                               // c moves to the old leader's side
    long[] at = {-1, -1}; ns[d].node.replicate("X").thenAccept(o -> at[0] = o.getCommitIndex());
    run(20_000);
    int l = leader(i -> side[i] == 1); if (l < 0) return "safe: old side has no leader";
    ns[l].node.replicate("Y").thenAccept(o -> at[1] = o.getCommitIndex()); run(2000);
    if (at[0] > 0 && at[1] > 0 && !"X".equals(ns[l].applied.get(at[0]))) { if (!shown) System.out.println("seed " + seed + ": node " + d + " applied " + ns[d].applied + ", node " + l + " applied " + ns[l].applied); shown = true; return "BOTH SIDES ACKNOWLEDGED"; }
    return "safe";
  }
  static boolean shown = true, gate;
  public static void main(String[] z) { for (boolean g : new boolean[] {false, true}) { gate = g; int size = 4; Map<String, Integer> r = new TreeMap<>(); for (int s = 0; s < 100; s++) r.merge(new Even().go(s, size), 1, Integer::sum); System.out.println("4 voters, gate=" + g + ": " + r); } }
}
