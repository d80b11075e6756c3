import java.util.ArrayList;
import java.util.List;

/**
 * One state of a Raft group whose replicas may restart on an old or empty disk, and its moves.
 *
 * <p>Messages are never consumed. A {@link Campaign} stands for every vote request and vote of one
 * candidacy, a {@link Reign} for every append and acknowledgement of one leadership. Any of them
 * may take effect at any later time, twice, or never. A crashed replica is one that takes no move.
 */
final class Model {
  /** The switches of the rule and the bounds of a run. The defaults are the mended rule. */
  static final class Options {
    /** Who must answer a poll: none, bare (a majority with itself), meet (every majority), all. */
    public String ask = "all";

    /**
     * Whose membership: newest (voters), learners (too), pending (voters since the commit), both.
     */
    public String scope = "both";

    public boolean nonce = true; // answers to an earlier poll are ignored
    public boolean twice = true; // the same starts answered a first round
    public boolean echo = true; // a vote counts only for the start that asked for it
    public boolean takeTerm = true, markVoted = true, floor = true;
    public boolean silent = true; // false: a polling replica only refrains from elections
    public boolean reportUnflushed = true;
    public boolean repoll = true; // below its floor it polls again, which may lower the floor
    public boolean storeFloor, shareFloor;
    public boolean lagNonVoters = true; // a replica left a non-voter takes only committed entries

    public boolean marks = true, join = true; // the two ways to end a poll without every member
    public boolean markTerm = true, markLog = true, markAfterFloor = true;
    public boolean tickets = true,
        clique = true,
        redrawAll = true,
        voidFirst = true,
        voidByJoined = true;
    public boolean freshEntry = true; // false: any commit of a leader will do
    public boolean diskNamesHost = true, announce = true, sameStarts = true;
    public boolean strict =
        true; // also flag a resume from a mark after the replica joined on its other host
    public boolean backupOnLeaving; // each move to the other host takes a backup
    public boolean sameMembers =
        true; // a mark counts only if the disk has the last committed membership
    public boolean
        movesOnly; // every start is on the other host, and no mark is dropped without need
    public int hosts = 2;

    public int n = 3, spares, terms = 2, entries = 2, restarts, losses = 1, backups, changes;
    public boolean lazyFlush; // a leader sends entries before its own flush
    public boolean evenQuorum; // as in MicroRaft, 2 of 4 voters commit while no change is pending
    public boolean early = true; // also flag second leaders, and leaders that lack a commit
    public boolean live = true; // check that the group can recover from each state
    public int seconds = 60, seed = 1, steps = 150, tableBits = 26;
  }

  /** A log, as its last entry. Twin tells apart two leaders of one term; Raft cannot see it. */
  record Log(Log prev, int index, int term, int twin, int voters, int members) {
    int rank() {
      return term * 1000 + index;
    }

    Log upTo(int i) {
      return index <= i ? this : prev.upTo(i);
    }

    boolean holds(Log other) {
      return upTo(other.index).equals(other);
    }
  }

  /** Settled is the index of the last membership entry known to be committed. */
  record Disk(int term, int vote, Log log, int floor, int settled, int host) {}

  record Answer(int term, Log log, int floor, int settled, boolean recovering) {}

  /** Tickets: the places whose present ticket it holds. One that takes part holds all, at worst. */
  record Mark(int term, int rank, int tickets) {
    static final Mark NONE = new Mark(0, 0, 0);

    Mark without(int place) {
      return new Mark(term, rank, tickets & ~bit(place));
    }
  }

  enum Role {
    FOLLOWER,
    CANDIDATE,
    LEADER
  }

  enum Kind {
    CAMPAIGN,
    VOTE,
    WIN,
    SEE_TERM,
    PROPOSE,
    CHANGE,
    FLUSH,
    APPEND,
    COMMIT,
    READ,
    CONFIRM,
    BACKUP,
    RESTART,
    WIPE,
    ROLLBACK,
    HEAR,
    HEAR_OLD,
    FINISH,
    REPOLL,
    FORGET,
    RESUME,
    JOIN
  }

  /** Replica "who" moves; peer and term name the message; arg is an index, ordinal or replica. */
  record Move(Kind kind, int who, int peer, int term, int arg) {
    Move(Kind kind, int who) {
      this(kind, who, who, 0, 0);
    }
  }

  static final int NOBODY = -1, SPENT = -2;

  static final class Replica implements Cloneable {
    int term, vote = NOBODY, floor, settled;
    Log log, flushed;
    Role role = Role.FOLLOWER;
    boolean starting; // its first poll has not finished
    Answer poll; // the answers so far, merged; null if it is not polling
    int heard, spoiled; // spoiled: peers that restarted between the two rounds
    Answer[] oldAnswers; // kept only when there is no nonce
    Disk backup;
    int host; // 0 or 1. A "place" is 2 * replica + host
    Mark[] marks = {Mark.NONE, Mark.NONE};
    boolean marked; // it polls with a mark, and so voids no ticket
    // Four bits for each peer: 0 if none, or else 1 plus how often that peer has restarted since.
    int withdrew, heardAt; // the start that last withdrew its ticket; the one heard in this round
    int heardEarlier; // peers that have restarted since they were heard
    long
        told; // a byte for each peer heard: who had withdrawn that one's ticket, under the starts
              // heard
    int joinedOn; // known to the checker only
    int unsure; // heard, but had not announced themselves
    int joined, vouching; // of those heard: replicas that take part; places whose ticket it holds
    int[] held; // for each place, all the tickets that it has held since this poll began
    boolean lost; // known to the checker only: lost disk state, and has not reached a floor since

    Replica copy() {
      try {
        Replica r = (Replica) clone();
        r.marks = marks.clone();
        return r;
      } catch (CloneNotSupportedException e) {
        throw new AssertionError(e);
      }
    }
  }

  /** Orphan: the start that sent these vote requests is gone. */
  record Campaign(int who, int term, int rank, boolean orphan, int votes) {}

  /** Acks holds each replica's highest acknowledged index, a byte each, and is never lowered. */
  record Reign(
      int who, int term, int twin, Log log, int commit, long acks, int readAcks, long since) {
    int since(int i) {
      return (int) (since >> 8 * i) & 255;
    } // its last index when i started

    int ack(int i) {
      return (int) (acks >> 8 * i) & 255;
    }
  }

  final Options o;
  final Replica[] replicas;
  final List<Campaign> campaigns;
  final List<Reign> reigns;
  Log committed;
  int restarts, losses, backups, changes;
  String violation;

  Model(Options o) {
    this.o = o;
    committed = new Log(null, 0, 0, 0, bit(o.n) - 1, bit(o.n) - 1);
    replicas = new Replica[o.n + o.spares];
    for (int i = 0; i < replicas.length; i++) {
      replicas[i] = new Replica();
      replicas[i].log = replicas[i].flushed = committed;
    }
    campaigns = new ArrayList<>();
    reigns = new ArrayList<>();
    keepMarks();
  }

  Model(Model m) {
    o = m.o;
    replicas = new Replica[m.replicas.length];
    for (int i = 0; i < replicas.length; i++) replicas[i] = m.replicas[i].copy();
    campaigns = new ArrayList<>(m.campaigns);
    reigns = new ArrayList<>(m.reigns);
    committed = m.committed;
    restarts = m.restarts;
    losses = m.losses;
    backups = m.backups;
    changes = m.changes;
  }

  static int age(int ages, int i) {
    return ages >> 4 * i & 15;
  }

  static int bit(int i) {
    return 1 << i;
  }

  static boolean has(int set, int i) {
    return (set & bit(i)) != 0;
  }

  static boolean majority(int set, int voters) {
    return 2 * Integer.bitCount(set & voters) > Integer.bitCount(voters);
  }

  // ---- Which moves are possible

  List<Move> moves() {
    List<Move> out = new ArrayList<>();
    int lost = 0, topTerm = 0;
    for (Replica r : replicas) if (r.lost) lost++;
    for (Campaign c : campaigns) topTerm = Math.max(topTerm, c.term);
    for (int i = 0; i < replicas.length; i++) {
      Replica r = replicas[i];
      for (int h = 0; h < o.hosts; h++)
        if (restarts < o.restarts) out.add(new Move(Kind.RESTART, i, i, 0, h));
      if (backups < o.backups && losses < o.losses && r.term > 0) out.add(new Move(Kind.BACKUP, i));
      if (losses < o.losses && (r.lost || lost < Math.max(1, (o.n - 1) / 2))) {
        out.add(new Move(Kind.WIPE, i));
        for (int h = 0; h < o.hosts; h++)
          if (r.backup != null) out.add(new Move(Kind.ROLLBACK, i, i, 0, h));
      }
      pollMoves(i, out);
      if (!r.starting) electionMoves(i, out);
      if (r.starting && o.silent) continue;
      for (int t = r.term + 1; t <= topTerm; t++) out.add(new Move(Kind.SEE_TERM, i, i, t, 0));
      for (Reign g : reigns) {
        if (g.who == i || g.term < r.term) continue;
        for (int k = 1; k <= g.log.index; k++) {
          Log sent = g.log.upTo(k);
          if (o.lagNonVoters && !has(sent.voters, i) && !committed.holds(sent)) continue;
          if (wasMember(g.log, i)) out.add(new Move(Kind.APPEND, i, g.who, g.term, k));
        }
        if (g.readAcks != 0 && !has(g.readAcks, i))
          out.add(new Move(Kind.CONFIRM, i, g.who, g.term, 0));
      }
      if (r.role == Role.LEADER) leaderMoves(i, out);
    }
    if (o.movesOnly)
      out.removeIf(
          m ->
              switch (m.kind) {
                case WIPE -> true;
                case RESTART, ROLLBACK -> m.arg == 0;
                case FORGET -> !heardEnough(m.who);
                default -> false;
              });
    return out;
  }

  private void pollMoves(int i, List<Move> out) {
    Replica r = replicas[i];
    if (r.poll == null) {
      if (o.repoll && r.floor > 0) out.add(new Move(Kind.REPOLL, i));
      return;
    }
    for (int j = 0; j < replicas.length; j++) {
      if (j == i || has(r.heard & ~r.unsure & ~r.heardEarlier, j)) continue;
      out.add(new Move(Kind.HEAR, i, j, 0, 0));
      if (r.oldAnswers != null && r.oldAnswers[j] != null)
        out.add(new Move(Kind.HEAR_OLD, i, j, 0, 0));
    }
    if (r.marked) out.add(new Move(Kind.FORGET, i)); // also stands for a reboot
    if (r.marked && vouchedFor(i)) out.add(new Move(Kind.RESUME, i));
    if (r.marked && o.voidFirst) return;
    if (mayFinish(i)) out.add(new Move(Kind.FINISH, i));
    for (Reign g : reigns) {
      if (o.join
          && r.starting
          && g.who != i
          && g.commit > (o.freshEntry ? g.since(i) : 0)
          && majorities(o.voidByJoined ? r.joined : r.heard, i))
        out.add(new Move(Kind.JOIN, i, g.who, g.term, 0));
    }
  }

  /** A majority of every membership in the best log heard, from the last one known committed. */
  boolean majorities(int set, int i) {
    Replica r = replicas[i];
    Answer best = better(r.poll, new Answer(0, r.log, 0, r.settled, false));
    for (Log e = best.log; e != null && e.index >= best.settled; e = e.prev)
      if (!majority(set, e.voters)) return false;
    return true;
  }

  boolean vouchedFor(int i) {
    Replica r = replicas[i];
    if (!o.tickets) return true;
    if (o.sameMembers
        && r.poll.log.rank() >= r.log.rank()
        && !r.log.holds(r.poll.log.upTo(r.poll.settled))) return false;
    for (int set = r.vouching; ; set = set - 1 & r.vouching) {
      int members = bit(i), places = set | bit(2 * i + r.host);
      boolean agree = true;
      for (int p = 0; p < 2 * replicas.length; p++) {
        if (!has(set, p)) continue;
        members |= bit(p / 2);
        agree &= !o.clique || has(r.joined, p / 2) || (places & ~r.held[p] & ~bit(p)) == 0;
      }
      if (agree && majorities(members, i)) return true;
      if (set == 0) return false;
    }
  }

  private void redraw(int issuer, int holder) {
    Mark[] marks = replicas[holder].marks;
    for (int h = 0; h < 2; h++) marks[h] = marks[h].without(2 * issuer + replicas[issuer].host);
  }

  private void forget(int i) {
    Replica r = replicas[i];
    r.marked = false;
    r.marks[r.host] = Mark.NONE;
    if (o.redrawAll) for (int j = 0; j < replicas.length; j++) redraw(i, j);
    beginPoll(r);
  }

  private void keepMarks() {
    for (Replica r : replicas) {
      if (!r.starting) r.withdrew = 0;
      if (!r.starting) r.joinedOn = r.host;
      if (o.marks && !r.starting && (r.floor == 0 || !o.markAfterFloor)) {
        r.marks[r.host] =
            new Mark(
                o.markTerm ? r.term : 0,
                o.markLog ? r.flushed.rank() : 0,
                bit(2 * replicas.length) - 1);
      }
    }
    for (Replica r : replicas) {
      if (!r.marked) {
        r.held = null;
        continue;
      }
      r.held = r.held == null ? new int[2 * replicas.length] : r.held.clone();
      for (int p = 0; p < r.held.length; p++) r.held[p] |= replicas[p / 2].marks[p % 2].tickets;
    }
  }

  private void electionMoves(int i, List<Move> out) {
    Replica r = replicas[i];
    if (r.term < o.terms && r.role != Role.LEADER && mayCampaign(i))
      out.add(new Move(Kind.CAMPAIGN, i));
    if (r.role == Role.CANDIDATE && hasWon(i)) out.add(new Move(Kind.WIN, i));
    for (int k = 0; k < campaigns.size(); k++) {
      Campaign c = campaigns.get(k);
      if (!mayVote(i, c)) continue;
      int ordinal = 0;
      for (Campaign d : campaigns.subList(0, k)) if (d.who == c.who && d.term == c.term) ordinal++;
      out.add(new Move(Kind.VOTE, i, c.who, c.term, ordinal));
    }
  }

  private void leaderMoves(int i, List<Move> out) {
    Replica r = replicas[i];
    Reign g = reigns.get(reignOf(i, r.term));
    if (r.log.index < o.entries) out.add(new Move(Kind.PROPOSE, i));
    if (r.flushed != r.log) out.add(new Move(Kind.FLUSH, i));
    for (int k = g.commit + 1; k <= r.log.index; k++) {
      if (mayCommit(g, k)) out.add(new Move(Kind.COMMIT, i, i, 0, k));
    }
    if (g.commit == 0) return; // reads and changes wait for a commit in the leader's own term
    // Only a read that would be stale is worth following.
    if (g.readAcks == 0 && !r.log.upTo(g.commit).holds(committed)) out.add(new Move(Kind.READ, i));
    if (changes >= o.changes || r.log.index >= o.entries || lastChange(r.log) > g.commit) return;
    for (int j = 0; j < replicas.length; j++) {
      boolean ok =
          has(r.log.voters, j)
              ? Integer.bitCount(r.log.voters) > 2
              : has(r.log.members, j) || !wasMember(r.log, j);
      if (j != i && ok) out.add(new Move(Kind.CHANGE, i, i, 0, j));
    }
  }

  boolean mayCampaign(int i) {
    return has(replicas[i].log.voters, i) && replicas[i].log.rank() >= replicas[i].floor;
  }

  boolean mayVote(int i, Campaign c) {
    Replica r = replicas[i];
    boolean free = c.term > r.term || c.term == r.term && r.vote == NOBODY;
    boolean again = c.term == r.term && r.vote == c.who; // MicroRaft does not compare logs again
    return c.who != i && c.rank >= r.floor && (again || free && c.rank >= r.log.rank());
  }

  boolean hasWon(int i) {
    int votes = bit(i);
    for (Campaign c : campaigns) if (c.who == i && c.term == replicas[i].term) votes |= c.votes;
    return majority(votes, replicas[i].log.voters);
  }

  boolean mayCommit(Reign g, int k) {
    int holders = replicas[g.who].flushed.index >= k ? bit(g.who) : 0;
    for (int j = 0; j < replicas.length; j++) if (g.ack(j) >= k) holders |= bit(j);
    int voters = Integer.bitCount(g.log.voters);
    boolean halfWillDo = o.evenQuorum && voters > 2 && lastChange(g.log) <= replicas[g.who].settled;
    boolean half = 2 * Integer.bitCount(holders & g.log.voters) == voters;
    return g.log.upTo(k).term == g.term && (majority(holders, g.log.voters) || halfWillDo && half);
  }

  boolean mayFinish(int i) {
    Replica r = replicas[i];
    int group = group(i);
    for (int j = 0; j < replicas.length; j++)
      if (has(r.unsure & group, j) && (group & ~(r.told >> 8 * j)) != 0) return false;
    return heardEnough(i);
  }

  private int group(int i) {
    Replica r = replicas[i];
    Answer best = better(r.poll, new Answer(0, r.log, 0, r.settled, false));
    boolean learners = o.scope.equals("learners") || o.scope.equals("both");
    boolean pending = o.scope.equals("pending") || o.scope.equals("both");
    int from = pending ? best.settled : best.log.index;
    int group = 0;
    for (Log e = best.log; e != null && e.index >= from; e = e.prev)
      group |= learners ? e.members : e.voters;
    return group;
  }

  boolean heardEnough(int i) {
    Replica r = replicas[i];
    int group = group(i);
    int missing = group & ~r.heard & ~bit(i);
    if (o.ask.equals("bare")) return majority(r.heard | bit(i), group);
    if (o.ask.equals("meet") && !r.poll.recovering) return !majority(missing | bit(i), group);
    return missing == 0;
  }

  private static Answer better(Answer a, Answer b) {
    return (a.log.rank() == b.log.rank() ? a.settled >= b.settled : a.log.rank() > b.log.rank())
        ? a
        : b;
  }

  // ---- What they do

  void apply(Move m) {
    int i = m.who;
    Replica r = replicas[i];
    switch (m.kind) {
      case CAMPAIGN -> {
        seeTerm(r, r.term + 1);
        r.vote = i;
        r.role = Role.CANDIDATE;
        campaigns.add(new Campaign(i, r.term, r.log.rank(), false, 0));
      }
      case VOTE -> vote(m);
      case WIN -> win(i);
      case SEE_TERM -> seeTerm(r, m.term);
      case PROPOSE -> extend(i, r.log.voters, r.log.members);
      case CHANGE -> { // removes a voter, promotes a learner, or adds a stranger as a learner
        changes++;
        int b = bit(m.arg);
        if (has(r.log.voters, m.arg)) extend(i, r.log.voters & ~b, r.log.members & ~b);
        else extend(i, r.log.voters | r.log.members & b, r.log.members | b);
      }
      case FLUSH -> r.flushed = r.log;
      case APPEND -> append(m);
      case COMMIT -> commit(i, m.arg);
      case READ -> confirm(i, reignOf(i, r.term));
      case CONFIRM -> confirm(i, reignOf(m.peer, m.term));
      case BACKUP -> {
        backups++;
        r.backup = disk(r);
      }
      case RESTART -> {
        restarts++;
        Disk d = disk(r);
        if (o.backupOnLeaving && m.arg == 1 && !r.lost) r.backup = d;
        r.host ^= m.arg;
        start(i, d);
      }
      case WIPE -> {
        losses++;
        r.lost = true;
        start(i, new Disk(0, NOBODY, r.log.upTo(0), 0, 0, -1));
      }
      case ROLLBACK -> {
        losses++;
        r.lost = true;
        r.host ^= m.arg;
        start(i, r.backup);
      }
      case HEAR -> {
        Replica p = replicas[m.peer];
        if (r.starting && !r.marked) redraw(m.peer, i);
        if (r.starting && !p.starting && (o.join || r.marked)) r.joined |= bit(m.peer);
        if (r.marked) r.vouching |= r.marks[r.host].tickets & bit(2 * m.peer + p.host);
        if (has(r.heardEarlier, m.peer)) r.spoiled |= bit(m.peer);
        r.unsure &= ~bit(m.peer);
        r.told &= ~(255L << 8 * m.peer);
        if (r.starting && !r.marked) {
          r.withdrew = r.withdrew & ~(15 << 4 * m.peer) | 1 << 4 * m.peer;
          r.heardAt = r.heardAt & ~(15 << 4 * m.peer) | 1 << 4 * m.peer;
        }
        if (o.announce && r.starting && !r.marked && p.starting) {
          r.unsure |= bit(m.peer);
          int same = 0;
          for (int j = 0; j < replicas.length; j++) {
            if (o.sameStarts
                ? age(p.withdrew, j) == Math.max(1, age(r.heardAt, j))
                : age(p.withdrew, j) > 0) same |= bit(j);
          }
          r.told |= (long) (same | bit(m.peer)) << 8 * m.peer;
        }
        hear(r, m.peer, answer(p));
      }
      case FORGET -> forget(i);
      case RESUME -> {
        if (o.strict && r.joinedOn != r.host) violation = "a stale mark was resumed";
        r.vote = SPENT;
        r.starting = r.marked = false;
      }
      case JOIN -> {
        Reign g = reigns.get(reignOf(m.peer, m.term));
        seeTerm(r, g.term);
        r.vote = SPENT;
        r.floor = g.log.upTo(g.commit).rank();
        r.starting = r.marked = false;
        endPoll(r);
      }
      case HEAR_OLD -> hear(r, m.peer, r.oldAnswers[m.peer]);
      case FINISH -> finish(r);
      case REPOLL -> beginPoll(r);
    }
    if (!r.starting && r.log.rank() >= r.floor) { // it has caught up
      r.floor = 0;
      r.lost &= o.ask.equals("none") || !o.floor;
      endPoll(r);
    }
    forgetDeadReplies();
    keepMarks();
  }

  private void seeTerm(Replica r, int term) {
    if (term <= r.term) return;
    r.term = term;
    r.vote = NOBODY;
    r.role = Role.FOLLOWER;
    r.flushed = r.log;
  }

  private void vote(Move m) {
    seeTerm(replicas[m.who], m.term);
    replicas[m.who].vote = m.peer;
    for (int k = 0, ordinal = 0; k < campaigns.size(); k++) {
      Campaign c = campaigns.get(k);
      if (c.who == m.peer && c.term == m.term && ordinal++ == m.arg) {
        campaigns.set(k, new Campaign(c.who, c.term, c.rank, c.orphan, c.votes | bit(m.who)));
      }
    }
  }

  private void win(int i) {
    Replica r = replicas[i];
    int twin = 0;
    for (Reign g : reigns) if (g.term == r.term) twin++;
    r.role = Role.LEADER;
    reigns.add(new Reign(i, r.term, twin, r.log, 0, 0, 0, 0));
    if (o.early && twin > 0) violation = "two leaders in one term";
    checkLeadersHoldCommits();
  }

  private void extend(int i, int voters, int members) {
    Replica r = replicas[i];
    int k = reignOf(i, r.term);
    Reign g = reigns.get(k);
    r.log = new Log(r.log, r.log.index + 1, r.term, g.twin, voters, members);
    if (!o.lazyFlush) r.flushed = r.log;
    reigns.set(k, new Reign(i, g.term, g.twin, r.log, g.commit, g.acks, g.readAcks, g.since));
  }

  private void append(Move m) {
    Replica r = replicas[m.who];
    int k = reignOf(m.peer, m.term);
    Reign g = reigns.get(k);
    seeTerm(r, g.term);
    r.role = Role.FOLLOWER;
    Log sent = g.log.upTo(m.arg);
    if (r.log.upTo(m.arg).rank() != sent.rank()) r.log = sent;
    r.flushed = r.log;
    r.settled = Math.max(r.settled, lastChange(sent.upTo(g.commit)));
    long acks = g.acks + ((long) Math.max(0, m.arg - g.ack(m.who)) << 8 * m.who);
    reigns.set(k, new Reign(g.who, g.term, g.twin, g.log, g.commit, acks, g.readAcks, g.since));
  }

  private void commit(int i, int index) {
    Replica r = replicas[i];
    int k = reignOf(i, r.term);
    Reign g = reigns.get(k);
    reigns.set(k, new Reign(i, g.term, g.twin, g.log, index, g.acks, g.readAcks, g.since));
    Log prefix = r.log.upTo(index);
    r.settled = Math.max(r.settled, lastChange(prefix));
    if (prefix.holds(committed)) committed = prefix;
    else if (!committed.holds(prefix)) violation = "a committed entry was replaced";
    checkLeadersHoldCommits();
  }

  private void checkLeadersHoldCommits() {
    if (!o.early || violation != null) return;
    for (Reign g : reigns) {
      for (Reign later : reigns) {
        if (later.term > g.term && !later.log.holds(g.log.upTo(g.commit))) {
          violation = "a later leader lacks a committed entry";
        }
      }
    }
  }

  private void confirm(int i, int k) {
    Reign g = reigns.get(k);
    seeTerm(replicas[i], g.term);
    reigns.set(
        k, new Reign(g.who, g.term, g.twin, g.log, g.commit, g.acks, g.readAcks | bit(i), g.since));
    if (majority(g.readAcks | bit(i), g.log.voters)) violation = "a stale read was confirmed";
  }

  private Disk disk(Replica r) {
    return new Disk(r.term, r.vote, r.flushed, o.storeFloor ? r.floor : 0, r.settled, r.host);
  }

  private void start(int i, Disk d) {
    Replica r = replicas[i];
    r.term = d.term;
    r.vote = d.vote;
    r.log = r.flushed = d.log;
    r.floor = d.floor;
    r.settled = Math.min(d.settled, lastChange(d.log));
    r.role = Role.FOLLOWER;
    r.starting = !o.ask.equals("none");
    beginPoll(r);
    setSince(i, o.join);
    Mark mark = r.marks[r.host];
    r.held = null;
    r.withdrew = 0;
    for (Replica p : replicas) {
      if (age(p.withdrew, i) > 0) p.withdrew += 1 << 4 * i;
      if (age(p.heardAt, i) > 0) p.heardAt += 1 << 4 * i;
      if (p.starting && !p.marked) p.heardEarlier |= p.heard & bit(i);
    }
    r.marked =
        mark.tickets != 0
            && (d.host == r.host || !o.diskNamesHost)
            && d.term >= mark.term
            && d.log.rank() >= mark.rank;
    if (!r.marked) forget(i);
    campaigns.replaceAll(c -> c.who == i ? new Campaign(i, c.term, c.rank, true, c.votes) : c);
    // Only a poll's second round is played. All that the first adds is to expose a peer that
    // restarts after the second has begun and before it answers.
    for (Replica p : replicas) if (o.twice && p.heard != 0 && !has(p.heard, i)) p.spoiled |= bit(i);
  }

  private void beginPoll(Replica r) {
    endPoll(r);
    r.poll = new Answer(0, r.log.upTo(0), 0, 0, false);
  }

  private void endPoll(Replica r) {
    r.poll = null;
    r.heard = r.spoiled = r.joined = r.vouching = r.unsure = r.heardEarlier = r.heardAt = 0;
    r.told = 0;
  }

  private Answer answer(Replica p) {
    Log log = o.reportUnflushed ? p.log : p.flushed;
    return new Answer(
        p.term,
        log,
        o.shareFloor ? p.floor : 0,
        Math.min(p.settled, log.index),
        o.ask.equals("meet") && (p.starting || p.floor > 0));
  }

  private void hear(Replica r, int peer, Answer a) {
    if (has(r.spoiled, peer)) {
      beginPoll(r);
      return;
    }
    Answer p = r.poll, best = better(p, a);
    r.heard |= bit(peer);
    r.poll =
        new Answer(
            r.starting ? Math.max(p.term, a.term) : 0,
            best.log,
            Math.max(p.floor, a.floor),
            best.settled,
            p.recovering || a.recovering);
    if (o.nonce) return;
    r.oldAnswers = r.oldAnswers == null ? new Answer[replicas.length] : r.oldAnswers.clone();
    r.oldAnswers[peer] = a;
  }

  private void finish(Replica r) {
    if (r.starting && o.takeTerm) {
      seeTerm(r, r.poll.term);
      if (o.markVoted) r.vote = SPENT;
    }
    int floor = Math.max(r.poll.log.rank(), r.poll.floor);
    if (o.floor)
      r.floor = r.starting || o.storeFloor ? Math.max(r.floor, floor) : Math.min(r.floor, floor);
    r.starting = r.marked = false;
    endPoll(r);
  }

  /** Drops the votes and acknowledgements that nobody can count any more. */
  private void forgetDeadReplies() {
    campaigns.replaceAll(
        c -> {
          Replica r = replicas[c.who];
          boolean dead = c.orphan ? o.echo : r.term != c.term || r.role != Role.CANDIDATE;
          return dead && o.echo && (c.votes != 0 || !c.orphan)
              ? new Campaign(c.who, c.term, c.rank, true, 0)
              : c;
        });
    reigns.replaceAll(
        g -> {
          Replica r = replicas[g.who];
          boolean dead =
              (r.role != Role.LEADER || r.term != g.term) && (g.acks != 0 || g.readAcks != 0);
          return dead ? new Reign(g.who, g.term, g.twin, g.log, g.commit, 0, 0, g.since) : g;
        });
    for (int i = 0; i < replicas.length; i++) if (!replicas[i].starting) setSince(i, false);
  }

  private void setSince(int i, boolean now) {
    reigns.replaceAll(
        g ->
            new Reign(
                g.who,
                g.term,
                g.twin,
                g.log,
                g.commit,
                g.acks,
                g.readAcks,
                g.since & ~(255L << 8 * i) | (now ? (long) g.log.index << 8 * i : 0)));
  }

  int reignOf(int who, int term) {
    int k = reigns.size() - 1;
    while (reigns.get(k).who != who || reigns.get(k).term != term) k--;
    return k;
  }

  private static int lastChange(Log e) {
    while (e.prev != null && e.voters == e.prev.voters && e.members == e.prev.members) e = e.prev;
    return e.index;
  }

  private static boolean wasMember(Log e, int i) {
    return e != null && (has(e.members, i) || wasMember(e.prev, i));
  }

  // ---- Liveness

  /** If faults stop and the replicas in "up" talk, can they commit anew and all catch up? */
  boolean canRecover(int up) {
    Model m = new Model(this);
    int top = 0;
    for (int i = 0; i < replicas.length; i++)
      if (has(up, i) && m.replicas[i].starting) m.pollEveryone(i, up);
    for (int i = 0; i < replicas.length; i++)
      if (has(up, i) && m.replicas[i].starting) m.pollEveryone(i, up);
    for (int i = 0; i < replicas.length; i++) {
      if (!has(up, i)) continue;
      Replica r = m.replicas[i];
      if (r.starting) m.pollEveryone(i, up);
      if (r.floor > 0 && o.repoll) {
        m.apply(new Move(Kind.REPOLL, i));
        m.pollEveryone(i, up);
      }
      top = Math.max(top, r.term);
    }
    for (Campaign c : campaigns) top = Math.max(top, c.term);
    for (int i = 0; i < replicas.length; i++) {
      if (has(up, i) && m.replicas[i].role == Role.LEADER && new Model(m).commitsEverywhere(i, up))
        return true;
    }
    for (int i = 0; i < replicas.length; i++) {
      if (!has(up, i) || m.replicas[i].starting || !m.mayCampaign(i)) continue;
      Model t = new Model(m);
      t.apply(new Move(Kind.SEE_TERM, i, i, top, 0));
      t.apply(new Move(Kind.CAMPAIGN, i));
      Campaign c = t.campaigns.get(t.campaigns.size() - 1);
      for (int j = 0; j < replicas.length; j++) {
        if (has(up, j) && !t.replicas[j].starting && t.mayVote(j, c))
          t.apply(new Move(Kind.VOTE, j, i, c.term, 0));
      }
      if (!t.hasWon(i)) continue;
      t.apply(new Move(Kind.WIN, i));
      if (t.commitsEverywhere(i, up)) return true;
    }
    return false;
  }

  private void pollEveryone(int i, int up) {
    for (int pass = 0; pass < 3; pass++) {
      for (int j = 0; j < replicas.length; j++) {
        if (j != i
            && has(up, j)
            && !has(replicas[i].heard & ~replicas[i].unsure & ~replicas[i].heardEarlier, j))
          apply(new Move(Kind.HEAR, i, j, 0, 0));
      }
    }
    if (replicas[i].marked && vouchedFor(i)) {
      apply(new Move(Kind.RESUME, i));
    } else if (heardEnough(i) && replicas[i].marked) {
      apply(new Move(Kind.FORGET, i));
      pollEveryone(i, up);
    } else if (mayFinish(i)) apply(new Move(Kind.FINISH, i));
  }

  private boolean commitsEverywhere(int i, int up) {
    Replica leader = replicas[i];
    apply(new Move(Kind.PROPOSE, i));
    apply(new Move(Kind.FLUSH, i));
    for (int j = 0; j < replicas.length; j++) {
      if (j == i || !has(up & leader.log.members, j)) continue;
      if (replicas[j].starting || replicas[j].term > leader.term) return false;
      apply(new Move(Kind.APPEND, j, i, leader.term, leader.log.index));
      if (replicas[j].floor > 0) return false;
    }
    return mayCommit(reigns.get(reignOf(i, leader.term)), leader.log.index);
  }
}
