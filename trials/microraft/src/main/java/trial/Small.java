package trial;

import io.microraft.*;
import java.util.List;
import java.util.concurrent.*;

/** Catch-up, retention and asynchronous flush. Arguments: case, plain|backfill, [entries between snapshots]. */
public final class Small {
  public static void main(String[] a) {
    try { System.out.println(String.join(" ", a) + ": " + run(a)); } catch (Throwable t) { t.printStackTrace(); }
    System.exit(0);
  }

  static String run(String[] a) throws Exception {
    Group g = new Group();
    g.backfill = a[1].equals("backfill");
    if (a[0].equals("flush")) g.flush = Group.Flush.valueOf(a[1]);
    if (a.length > 2) g.snapshotEvery = Integer.parseInt(a[2]);
    for (int i = 0; i < 3; i++) g.start(new Node(g, i, new Node.Disk()));
    int lead = g.awaitLeader().id.n(), away = (lead + 1) % 3, other = (lead + 2) % 3;
    if (a[0].equals("flush")) {
      g.load(16);
      Group.sleep(15_000);
      return "acknowledged before a majority was durable=" + g.ackedEarly + " " + g.stats();
    }
    g.write(1000);
    Group.sleep(200);
    if (a[0].equals("force")) return force(g, away);
    Node early = g.nodes.get(away);
    Node.Disk disk = early.thread.submit(early.disk::copy).get();
    boolean regress = a[0].startsWith("old") || a[0].startsWith("empty");
    if (!regress) disk = g.stop(away);
    g.write(20_000);
    Group.sleep(200);
    if (regress) g.stop(away);
    if (a[0].startsWith("empty")) disk = new Node.Disk();
    if (a[0].contains("snapshot")) for (Node n : g.nodes.values()) n.raft.takeSnapshot().join();
    if (a[0].contains("transfer")) g.transfer(other);
    if (a[0].contains("restart")) {
      Node.Disk x = g.stop(lead), y = g.stop(other);
      g.start(new Node(g, lead, x));
      g.start(new Node(g, other, y));
      g.awaitLeader();
    }
    Future<?> load = g.load(16);
    if (a[0].contains("cuts")) g.timer.scheduleAtFixedRate(() -> g.awaitLeader().raft.takeSnapshot(), 5, 5, TimeUnit.SECONDS);
    Group.sleep(300);
    Node back = g.start(new Node(g, away, disk));
    String time = g.catchUp(back, a[0].contains("transfer") ? 80 : 30);
    load.cancel(false);
    Group.sleep(1500);
    return "caught up " + time + ", rejections=" + back.failures + " snapshots installed=" + back.installs
        + " same state=" + (back.digest == g.awaitLeader().digest);
  }

  /** Two disks are gone: append a membership entry to the survivor's log while it is stopped, then add a learner. */
  static String force(Group g, int survivor) {
    Node.Disk disk = g.stop(survivor);
    for (int id : List.copyOf(g.nodes.keySet())) g.stop(id);
    List<RaftEndpoint> alone = List.of(new Group.Peer(survivor));
    long index = disk.log.lastKey() + 1;
    int term = disk.term.getTerm() + 1;
    disk.term = Node.F.createRaftTermPersistentStateBuilder().setTerm(term).build();
    disk.log.put(index, Node.F.createLogEntryBuilder().setIndex(index).setTerm(term).setOperation(
        Node.F.createUpdateRaftGroupMembersOpBuilder().setMembers(alone).setVotingMembers(alone)
            .setEndpoint(new Group.Peer((survivor + 1) % 3)).setMode(MembershipChangeMode.REMOVE_MEMBER).build()).build());
    Node n = g.start(new Node(g, survivor, disk));
    String led = Group.await(20, () -> n.applied > index);
    g.write(500);
    Node fresh = g.start(new Node(g, 3, new Node.Disk()));
    n.raft.changeMembership(fresh.id, MembershipChangeMode.ADD_LEARNER, index).join();
    String time = g.catchUp(fresh, 20);
    Group.sleep(1500);
    return "commits after " + led + ", learner caught up " + time + " same state=" + (fresh.digest == n.digest);
  }
}
