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
    public boolean echo = true, lagNonVoters = true;
    public boolean keepFloor = true; // the mark holds the floor
    public boolean diskNamesHost = true;
    public boolean twice = true; // both rounds know its incarnation
    public boolean consistent = true; // an answer under a superseded incarnation does not count
    public boolean clique = true; // marked witnesses are checked too
    public boolean bump = true; // with no joined majority, incarnations move to a new term
    public boolean voidOthers = true; // and so do those of the members that have not joined
    public boolean quietMarks = true; // a marked replica tells nothing before it resumes
    public boolean unknownOk = true; // a witness that knows of no incarnation objects to none
    public boolean withVotes = true, withMembers = true; // what carries incarnations
    public boolean sameTerm = true; // no answer that ends a poll by a commit has a later term
    public boolean confirm =
        true; // an incarnation drawn while joined counts once a majority has it
    public boolean reachFloor = true; // a mark counts only if some log heard reaches its floor
    public boolean late; // any incarnation that was ever told may arrive at any later time
    public boolean strict = true; // flag any resume from a mark that is not the last one
    public boolean movesOnly; // every start is on the other host, with a backup on leaving
    public boolean asPause; // check that no process restart changes whether a majority recovers
    public boolean shortfall = true; // a poll waits while most voters had more than the best log
    public boolean lostInMark = true; // the mark remembers a lost entry while it follows the log
    public boolean markTerm = true; // a start takes the term of its mark
    public boolean anyOld; // any number of disks may be old or empty, if their marks can show it
    public boolean operator; // in the check of recovery, an operator may accept a loss
    public boolean acceptUnheard; // a loss may be accepted, whole, before all have answered
    public boolean acceptLater; // a witness accepts any later incarnation than the one it knows
    public int spareKnown; // a new term spares a mark that 1: any, 2: enough joined members know
    public boolean predecessor; // a witness accepts the successor of the incarnation that it knows
    public boolean honest; // before a moved disk is trusted, the machine that it left reboots
    public boolean holdsCommit = true; // a vote counts only if the log has what the voter committed
    public boolean wrongTrust; // old disks are trusted too, so only elections are checked
    public boolean heirs = true; // with no joined majority, a poll needs every listed server
    public boolean heirFloor = true; // of which none counts whose floor no log heard reaches
    public boolean moved; // the group has left replicas 0 and 1, whose disks may go at no cost
    public int retire; // which servers may be taken off the list: 1: no member, 2: any
    public int accepts, reboots;
    public int trusts, together = 1;
    public int hosts = 2;

    public int n = 3, spares, terms = 2, entries = 2, restarts, losses = 1, backups, changes;
    public boolean lazyFlush; // a leader sends entries before its own flush
    public boolean evenQuorum; // as in MicroRaft, 2 of 4 voters commit while no change is pending
    public boolean early = true; // also flag second leaders, and leaders that lack a commit
    public boolean live = true; // check that the group can recover from each state
    public int seconds = 60, seed = 1, steps = 150, tableBits = 26;
  }

  /** A log, as its last entry. Twin tells apart two leaders of one term; Raft cannot see it. */
  record Log(Log prev, int index, int term, int twin, int voters, int members, List<Long> known) {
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
  record Disk(
      int term,
      int vote,
      Log log,
      int floor,
      int settled,
      int host,
      int had,
      boolean blank,
      Log commit) {}

  record Answer(
      int term,
      Log log,
      int settled,
      int start,
      boolean joined,
      boolean marked,
      List<Long> known,
      boolean unaware,
      int had,
      boolean blank,
      int floor) {}

  record Mark(boolean valid, int term, int rank, int floor, List<Long> known, int life, int had) {}

  static final int SHIFT = 40;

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
    REBOOT,
    ACCEPT,
    WIPE,
    ROLLBACK,
    HEAR,
    ROUND,
    SWEEP,
    TELL,
    LATE,
    TRUST,
    FINISH,
    REPOLL,
    FORGET,
    RESUME,
    JOIN,
    RETIRE
  }

  /** Replica "who" moves; peer and term name the message; arg is an index, ordinal or replica. */
  record Move(Kind kind, int who, int peer, int term, int arg) {
    Move(Kind kind, int who) {
      this(kind, who, who, 0, 0);
    }
  }

  static final int NOBODY = -1, SPENT = -2;

  static final class Replica implements Cloneable {
    int term, vote = NOBODY, floor, settled, had;
    boolean blank, rebooted; // rebooted: and has not joined since, so its mark shows nothing
    Log log, flushed, commit; // commit: as far as it knows
    Role role = Role.FOLLOWER;
    boolean starting; // its first poll has not finished
    boolean polling, announced = true;
    int confirmed; // those that have told it its new incarnation
    Answer[] round, previous; // copied on write
    List<Long> known; // incarnations
    int start, life, lastLife; // lives are known to the checker only
    boolean unaware; // it was absent when another was trusted, and has heard nothing since
    Disk backup;
    int host; // 0 or 1. A "place" is 2 * replica + host
    Mark[] marks = new Mark[2];
    boolean marked; // it polls with a mark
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
  record Campaign(int who, int term, int rank, boolean orphan, int votes, List<Long> known) {}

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
  int restarts, losses, backups, changes, trusts, lives, accepts, reboots;
  java.util.TreeSet<Long> used = new java.util.TreeSet<>(); // number * 8 + replica; copied on write
  java.util.TreeMap<Long, Long> succeeded = new java.util.TreeMap<>(); // by number * 8 + replica
  int retired; // all know of it at once, so that polls wait for as few as they ever could
  String violation;
  boolean excused; // the one case after trust that nothing can tell from a plain restart

  Model(Options o) {
    this.o = o;
    committed = new Log(null, 0, 0, 0, bit(o.n) - 1, bit(o.n) - 1, null);
    replicas = new Replica[o.n + o.spares];
    for (int i = 0; i < replicas.length; i++) {
      replicas[i] = new Replica();
      replicas[i].log = replicas[i].flushed = replicas[i].commit = committed;
      replicas[i].known = java.util.Collections.nCopies(replicas.length, 0L);
      for (int j = 0; j < o.n && i < o.n; j++)
        replicas[i].known = with(replicas[i].known, j, 1L << 20);
      if (i < o.n) used.add((1L << 20) * 8 + i);
      replicas[i].marks[0] = replicas[i].marks[1] = new Mark(false, 0, 0, 0, none(), 0, 0);
      if (i >= o.n) {
        replicas[i].starting = true;
        beginPoll(replicas[i]);
      }
    }
    if (o.moved) move();
    campaigns = new ArrayList<>();
    reigns = new ArrayList<>();
    keepMarks();
  }

  /** Replica 0 slept through it. The others of the first group have copies from before. */
  private void move() {
    int members = bit(replicas.length) - bit(2);
    committed = new Log(committed, 1, 1, 0, members, members, none());
    for (int i = 1; i < replicas.length; i++) {
      Replica r = replicas[i];
      if (i < o.n) r.backup = disk(r);
      r.log = r.flushed = r.commit = committed;
      r.term = r.settled = 1;
    }
  }

  private boolean formerMember(int i) {
    boolean member = has(committed.members, i);
    for (Reign g : reigns) member |= has(g.log.members, i);
    return !member;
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
    trusts = m.trusts;
    accepts = m.accepts;
    reboots = m.reboots;
    lives = m.lives;
    retired = m.retired;
    used = m.used;
    succeeded = m.succeeded;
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
    if (excused) return out;
    int lost = 0, topTerm = 0;
    for (int i = 0; i < replicas.length; i++)
      if (replicas[i].lost && !(o.moved && formerMember(i))) lost++;
    for (Campaign c : campaigns) topTerm = Math.max(topTerm, c.term);
    for (Replica r : replicas) topTerm = Math.max(topTerm, r.term);
    for (int i = 0; i < replicas.length; i++) {
      Replica r = replicas[i];
      for (int h = 0; h < o.hosts; h++)
        if (restarts < o.restarts) out.add(new Move(Kind.RESTART, i, i, 0, h));
      if (backups < o.backups && losses < o.losses) out.add(new Move(Kind.BACKUP, i));
      if (reboots < o.reboots) out.add(new Move(Kind.REBOOT, i));
      if (accepts < o.accepts && r.polling && r.had > 0 && !r.blank)
        out.add(new Move(Kind.ACCEPT, i));
      if (losses < o.losses
          && (o.anyOld
              ? !r.rebooted
              : r.lost || o.moved && formerMember(i) || lost < Math.max(1, (o.n - 1) / 2))) {
        out.add(new Move(Kind.WIPE, i));
        for (int h = 0; h < o.hosts; h++)
          if (r.backup != null) out.add(new Move(Kind.ROLLBACK, i, i, 0, h));
      }
      if (o.retire == 2 || o.retire == 1 && formerMember(i)) out.add(new Move(Kind.RETIRE, i));
      pollMoves(i, out);
      if (!r.starting) electionMoves(i, out);
      if (r.starting) continue;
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
                default -> false;
              });
    return out;
  }

  List<Long> none() {
    return java.util.Collections.nCopies(replicas.length, 0L);
  }

  static List<Long> with(List<Long> known, int i, long number) {
    List<Long> next = new ArrayList<>(known);
    next.set(i, number);
    return next;
  }

  private void pollMoves(int i, List<Move> out) {
    Replica r = replicas[i];
    for (int j = 0; j < replicas.length; j++)
      if (j != i
          && !replicas[j].marked
          && (!replicas[j].known.equals(r.known) || !r.starting && !r.announced))
        out.add(new Move(Kind.TELL, i, j, 0, 0));
    int k = 0;
    if (o.late)
      for (long u : used) {
        if (u / 8 >> 20 << 20 > r.known.get((int) (u % 8)))
          out.add(new Move(Kind.LATE, i, i, 0, k));
        k++;
      }
    if (!r.polling) {
      if (r.floor > 0) out.add(new Move(Kind.REPOLL, i));
      return;
    }
    for (int j = 0; j < replicas.length; j++) if (j != i) out.add(new Move(Kind.HEAR, i, j, 0, 0));
    if (o.steps > 0)
      for (int away = 0; away < replicas.length; away++)
        out.add(new Move(Kind.SWEEP, i, away, 0, 0));
    if (heardAll(i, false)) out.add(new Move(Kind.ROUND, i));
    if (r.marked) {
      out.add(new Move(Kind.FORGET, i));
      if (vouchedFor(i)) out.add(new Move(Kind.RESUME, i));
      return;
    }
    if (mayFinish(i, false)) out.add(new Move(Kind.FINISH, i));
    if (trusts < o.trusts && r.starting && (!r.lost || o.wrongTrust && !r.blank))
      for (int away = 0; away < replicas.length; away++)
        if (away != i) out.add(new Move(Kind.TRUST, i, away, 0, 0));
    for (Reign g : reigns) if (mayJoin(i, g)) out.add(new Move(Kind.JOIN, i, g.who, g.term, 0));
  }

  static List<Long> max(List<Long> a, List<Long> b) {
    if (b == null) return a;
    List<Long> out = new ArrayList<>(a);
    for (int j = 0; j < a.size(); j++) if (b.get(j) >> 20 > a.get(j) >> 20) out.set(j, b.get(j));
    return out;
  }

  private void learn(int i, List<Long> told) {
    if (told == null) return;
    Replica r = replicas[i];
    long own = r.known.get(i), theirs = told.get(i);
    r.known = max(r.known, told);
    if (theirs != own && theirs >> 20 >= own >> 20 && !(r.marked && theirs >> 20 == own >> 20)) {
      if (r.marked) forget(i);
      draw(i, theirs);
      succeeded.put(r.known.get(i) * 8 + i, theirs);
    }
  }

  /** A term, a count and a tag that is never used twice. The tag has no part in the order. */
  private void draw(int i, long above) {
    long number = (above >> 20) + 1 << 20;
    while (used.contains(number * 8 + i)) number++;
    succeeded = new java.util.TreeMap<>(succeeded);
    succeeded.put(number * 8 + i, succeeded.getOrDefault(replicas[i].known.get(i) * 8 + i, 0L));
    replicas[i].known = with(replicas[i].known, i, number);
    replicas[i].announced = !o.confirm;
    replicas[i].confirmed = bit(i);
    used = new java.util.TreeSet<>(used);
    used.add(number * 8 + i);
  }

  private Answer answer(int j) {
    Replica p = replicas[j];
    return new Answer(
        p.term,
        p.log,
        Math.min(p.settled, p.log.index),
        p.start,
        !p.starting,
        p.marked,
        p.known,
        p.unaware,
        p.had,
        p.blank,
        p.floor);
  }

  private Answer heard(int i, int j) {
    return i == j ? answer(i) : replicas[i].round[j];
  }

  private Answer best(int i) {
    Answer best = answer(i);
    for (Answer a : replicas[i].round) if (a != null) best = better(best, a);
    return best;
  }

  /** A majority of every membership in the best log heard, from the last one known committed. */
  boolean majorities(int set, int i) {
    Answer best = best(i);
    for (Log e = best.log; e != null && e.index >= best.settled; e = e.prev)
      if (!majority(set, e.voters)) return false;
    return true;
  }

  private int group(int i) {
    Answer best = best(i);
    int group = 0;
    for (Log e = best.log; e != null && e.index >= best.settled; e = e.prev) group |= e.members;
    return group;
  }

  private boolean current(int i, int j) {
    return !o.consistent || heard(i, j).known.get(j) >> 20 >= replicas[i].known.get(j) >> 20;
  }

  private boolean accepts(Answer witness, int j, Answer other) {
    long known = witness.known.get(j);
    return other.joined
        || known == other.known.get(j)
        || o.unknownOk && known == 0
        || o.predecessor && known == succeeded.getOrDefault(other.known.get(j) * 8 + j, -1L)
        || o.acceptLater && other.known.get(j) >> 20 > known >> 20;
  }

  boolean vouchedFor(int i) {
    int able = 0;
    for (int j = 0; j < replicas.length; j++) {
      Answer a = heard(i, j);
      if (j != i && a != null && (a.joined || a.marked)) able |= bit(j);
    }
    for (int set = able; ; set = set - 1 & able) {
      int all = set | bit(i);
      boolean agree = true;
      Answer best = heard(i, i);
      for (int p = 0; p < replicas.length; p++) {
        if (!has(all, p)) continue;
        best = better(best, heard(i, p));
        for (int q = 0; q < replicas.length; q++)
          if (has(all, q) && (o.clique || q == i)) agree &= accepts(heard(i, p), q, heard(i, q));
      }
      agree &= !o.reachFloor || best.log.rank() >= replicas[i].marks[replicas[i].host].floor;
      if (agree && majority(all, best.log.voters)) return true;
      if (set == 0) return false;
    }
  }

  private boolean knowsMe(int i, Answer a) {
    long own = replicas[i].known.get(i);
    return a != null && own != 0 && a.known.get(i) == own;
  }

  /** Those that take part, and know this incarnation. */
  private int witnesses(int i) {
    int set = 0;
    for (int j = 0; j < replicas.length; j++)
      if (j != i && knowsMe(i, heard(i, j)) && heard(i, j).joined && current(i, j)) set |= bit(j);
    return set;
  }

  private boolean mayJoin(int i, Reign g) {
    Replica r = replicas[i];
    if (!r.starting || r.marked || g.who == i || g.commit <= g.since(i)) return false;
    int set = witnesses(i);
    for (int j = 0; j < replicas.length; j++)
      if (o.sameTerm && has(set, j) && heard(i, j).term != g.term) set &= ~bit(j);
    return has(set, g.who) && majorities(set, i);
  }

  private int needed(int i, boolean trusted) {
    int set = group(i) & ~bit(i);
    for (int j = 0; j < replicas.length; j++) if (trusted && heard(i, j) == null) set &= ~bit(j);
    return set;
  }

  boolean heardAll(int i, boolean trusted) {
    int awaited = needed(i, trusted);
    int joined = witnessesOrJoined(i) | (replicas[i].starting ? 0 : bit(i));
    for (int j = 0; j < replicas.length; j++)
      if (o.heirFloor && has(joined, j) && best(i).log.rank() < heard(i, j).floor)
        joined &= ~bit(j);
    boolean belowFloor = best(i).log.rank() < replicas[i].floor;
    if (o.heirs && !trusted && (belowFloor || !majorities(joined, i))) awaited |= ~retired;
    for (int j = 0; j < replicas.length; j++)
      if (has(awaited, j) && heard(i, j) == null) return false;
    return true;
  }

  /** What its incarnation must exceed. */
  private long least(int i, boolean trusted) {
    if (!o.bump || majorities(witnessesOrJoined(i), i)) return 0;
    int term = replicas[i].term;
    for (int j = 0; j < replicas.length; j++)
      if (has(needed(i, trusted), j) && !heard(i, j).joined)
        term = Math.max(term, heard(i, j).term);
    return term + 1L << SHIFT;
  }

  private int witnessesOrJoined(int i) {
    int set = 0;
    for (int j = 0; j < replicas.length; j++)
      if (j != i && heard(i, j) != null && heard(i, j).joined && current(i, j)) set |= bit(j);
    return set;
  }

  private boolean forgetful(int i, boolean trusted) {
    Answer best = best(i);
    int voters = (needed(i, trusted) | bit(i)) & best.log.voters, set = 0;
    for (int j = 0; j < replicas.length; j++)
      if (has(voters, j) && (heard(i, j).blank || heard(i, j).had > best.log.rank())) set |= bit(j);
    return o.shortfall && voters != 0 && majority(set, voters);
  }

  /** Only what no replica holds stops counting as committed. */
  private void acceptLoss(int i) {
    Replica r = replicas[i];
    if (!o.acceptUnheard) {
      for (int j = 0; j < replicas.length; j++) if (j != i) hear(i, j);
      if (!heardAll(i, false) || !forgetful(i, false) || r.had <= best(i).log.rank()) return;
    }
    int left = o.acceptUnheard ? 0 : best(i).log.rank();
    r.had = left > r.flushed.rank() ? left : 0;
    r.lost &= !o.acceptUnheard;
    Mark was = r.marks[r.host];
    r.marks[r.host] =
        new Mark(was.valid, r.term, r.flushed.rank(), was.floor, was.known, was.life, r.had);
    int held = 0;
    for (Replica p : replicas)
      for (int k = 1; k <= committed.index; k++)
        if (p.flushed.holds(committed.upTo(k))) held = Math.max(held, k);
    int kept = held;
    committed = committed.upTo(kept);
    reigns.replaceAll(
        g ->
            new Reign(
                g.who,
                g.term,
                g.twin,
                g.log,
                Math.min(g.commit, kept),
                g.acks,
                g.readAcks,
                g.since));
  }

  boolean mayFinish(int i, boolean trusted) {
    Replica r = replicas[i];
    if (!heardAll(i, trusted) || r.marked || forgetful(i, trusted)) return false;
    long least = r.starting ? least(i, trusted) : 0;
    if (r.starting && r.known.get(i) <= least) return false;
    for (int j = 0; j < replicas.length; j++) {
      if (!has(needed(i, trusted), j)) continue;
      Answer now = r.round[j], before = r.previous[j];
      if (before == null || before.start != now.start) return false;
      if (!r.starting) continue;
      if (!knowsMe(i, now) || o.twice && !knowsMe(i, before)) return false;
      if (now.marked && least > 0 && !trusted) return false;
    }
    return true;
  }

  private void nextRound(int i, boolean trusted) {
    Replica r = replicas[i];
    if (r.starting && !r.marked && heardAll(i, trusted)) {
      long least = least(i, trusted);
      if (r.known.get(i) <= least) draw(i, least);
    }
    r.previous = r.round;
    r.round = new Answer[replicas.length];
  }

  private void hear(int i, int j) {
    Replica r = replicas[i], p = replicas[j];
    if (r.starting && !r.marked && r.known.get(i) == 0) draw(i, 0);
    tell(j, i);
    Answer a = answer(j);
    Answer[] asked = r.round;
    tell(i, j);
    if (r.round != asked) return;
    r.round = r.round.clone();
    r.round[j] = a;
  }

  private void tell(int to, int from) {
    if (replicas[from].marked && o.quietMarks) return;
    if (!replicas[from].starting && !replicas[from].unaware) replicas[to].unaware = false;
    learn(to, replicas[from].known);
    Replica r = replicas[to];
    if (!r.starting
        && !r.announced
        && !replicas[from].starting
        && replicas[from].known.get(to).equals(r.known.get(to))) {
      r.confirmed |= bit(from);
      boolean enough = r.term >= r.known.get(to) >> SHIFT;
      for (Log e = r.log; e != null && e.index >= r.settled; e = e.prev)
        enough &= majority(r.confirmed, e.voters);
      r.announced = enough;
    }
  }

  private void sweep(int i, int away) {
    for (int pass = 0; pass < 4; pass++) {
      if (pass > 0) nextRound(i, away != i && trusting);
      for (int j = 0; j < replicas.length; j++) if (j != i && j != away) hear(i, j);
      if (!heardAll(i, trusting) && pass > 0 || mayFinish(i, trusting)) return;
    }
  }

  private boolean trusting;

  private void forget(int i) {
    Replica r = replicas[i];
    r.marked = r.unaware = false;
    r.known = none();
    r.floor = 0;
    beginPoll(r);
  }

  private void keepMarks() {
    for (Replica r : replicas) {
      Mark was = r.marks[r.host];
      r.marks[r.host] =
          r.starting
              ? new Mark(
                  r.marked,
                  was.term,
                  was.rank,
                  was.floor,
                  r.known,
                  was.life,
                  o.lostInMark ? r.had : 0)
              : new Mark(
                  r.announced,
                  r.term,
                  r.flushed.rank(),
                  o.keepFloor ? r.floor : 0,
                  r.known,
                  r.life,
                  o.lostInMark ? r.had : 0);
    }
  }

  private void finish(int i, boolean trusted) {
    Replica r = replicas[i];
    int floor = best(i).log.rank();
    if (!r.starting) {
      r.floor = Math.min(r.floor, floor);
      r.polling = false;
      return;
    }
    long least = least(i, trusted);
    int spared = 0;
    for (int j = 0; j < replicas.length; j++)
      if (heard(i, j) == null && spared(i, j)) spared |= bit(j);
    int term = (int) (r.known.get(i) >> SHIFT);
    for (int j = 0; j < replicas.length; j++) {
      Answer a = heard(i, j);
      if (has(needed(i, trusted), j)) term = Math.max(term, a.term);
      if (o.voidOthers
          && has(group(i), j)
          && (a == null || !a.joined)
          && r.known.get(j) < least
          && !has(spared, j)) r.known = with(r.known, j, least);
      if (trusted && a == null) replicas[j].unaware = true;
    }
    seeTerm(r, Math.max(term, best(i).term));
    join(r, floor);
    r.life = r.lastLife = ++lives;
  }

  private boolean spared(int i, int j) {
    int knowing = 0;
    for (int p = 0; p < replicas.length; p++)
      if (has(witnessesOrJoined(i), p)
          && heard(i, p).known.get(j) != 0
          && heard(i, p).term + 1L << SHIFT >= least(i, true)) knowing |= bit(p);
    return o.spareKnown == 1 && knowing != 0
        || o.spareKnown == 2 && majorities(knowing | bit(j), i);
  }

  private void join(Replica r, int floor) {
    r.rebooted = false;
    r.vote = SPENT;
    r.floor = floor;
    r.announced = true;
    if (!r.marked) r.confirmed = 0;
    r.starting = r.marked = r.polling = false;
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
              ? Integer.bitCount(r.log.voters) > (o.n == 5 ? 5 : 2)
              : has(r.log.members, j) || !wasMember(r.log, j);
      if (j != i && ok && !has(retired, j)) out.add(new Move(Kind.CHANGE, i, i, 0, j));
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
        campaigns.add(new Campaign(i, r.term, r.log.rank(), false, 0, null));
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
        if (o.movesOnly && m.arg == 1 && !r.lost) r.backup = d;
        r.host ^= m.arg;
        start(i, d);
      }
      case REBOOT -> {
        reboots++;
        r.rebooted = true;
        r.marks[r.host] = new Mark(false, 0, 0, 0, none(), 0, 0);
        start(i, disk(r));
      }
      case ACCEPT -> {
        accepts++;
        acceptLoss(i);
      }
      case WIPE -> {
        losses++;
        r.lost = true;
        start(i, new Disk(0, NOBODY, r.log.upTo(0), 0, 0, -1, 0, true, r.log.upTo(0)));
      }
      case ROLLBACK -> {
        losses++;
        r.lost = true;
        r.host ^= m.arg;
        start(i, r.backup);
      }
      case HEAR -> hear(i, m.peer);
      case TELL -> tell(i, m.peer);
      case LATE -> {
        long u = new ArrayList<>(used).get(m.arg);
        learn(i, with(none(), (int) (u % 8), u / 8));
      }
      case ROUND -> nextRound(i, false);
      case SWEEP -> sweep(i, m.peer);
      case TRUST -> {
        trusts++;
        if (o.honest) r.marks[r.host ^ 1] = new Mark(false, 0, 0, 0, none(), 0, 0);
        trusting = true;
        beginPoll(r);
        sweep(i, m.peer);
        trusting = false;
        if (mayFinish(i, true)) finish(i, true);
      }
      case FORGET -> forget(i);
      case RESUME -> {
        Mark mark = r.marks[r.host];
        if (mark.life != r.lastLife) {
          boolean anyAware = false, anyUnaware = false;
          for (Answer a : r.round) {
            anyAware |= a != null && a.joined && !a.unaware;
            anyUnaware |= a != null && a.unaware;
          }
          if (anyUnaware && !anyAware && !o.honest) excused = true;
          else if (o.strict) violation = "a stale mark was resumed";
        }
        r.life = mark.life;
        boolean aware = false,
            absent = false; // an old copy that only the absent vouch for is one of them
        for (Answer w : r.round) {
          aware |= w != null && w.joined && !w.unaware;
          absent |= w != null && w.unaware;
        }
        r.unaware |= r.lost && absent && !aware;
        join(r, mark.floor);
      }
      case JOIN -> {
        Reign g = reigns.get(reignOf(m.peer, m.term));
        seeTerm(r, Math.max(g.term, (int) (r.known.get(i) >> SHIFT)));
        join(r, g.log.upTo(g.commit).rank());
        r.life = r.lastLife = ++lives;
      }
      case FINISH -> finish(i, false);
      case REPOLL -> beginPoll(r);
      case RETIRE -> retired ^= bit(i); // or it returns
    }
    if (!r.starting && r.log.rank() >= r.floor) { // it has caught up
      r.floor = 0;
      r.had = 0;
      r.lost = r.polling = r.blank = false;
    }
    for (Replica p : replicas)
      if (!o.wrongTrust
          && violation == null
          && !p.commit.holds(r.commit)
          && !r.commit.holds(p.commit))
        violation = "two replicas would find their histories parted";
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
    boolean lacks = !replicas[m.peer].log.holds(replicas[m.who].commit);
    if (lacks && o.holdsCommit) return;
    for (int k = 0, ordinal = 0; k < campaigns.size(); k++) {
      Campaign c = campaigns.get(k);
      if (c.who == m.peer && c.term == m.term && ordinal++ == m.arg) {
        campaigns.set(
            k,
            new Campaign(
                c.who,
                c.term,
                c.rank,
                c.orphan,
                c.votes | bit(m.who),
                max(replicas[m.who].known, c.known)));
      }
    }
  }

  private void win(int i) {
    Replica r = replicas[i];
    int twin = 0;
    for (Campaign c : campaigns)
      if (o.withVotes && c.who == i && c.term == r.term) learn(i, c.known);
    for (Reign g : reigns) if (g.term == r.term) twin++;
    for (Campaign c : campaigns)
      for (int j = 0; c.who == i && c.term == r.term && j < replicas.length; j++)
        if (has(c.votes, j)
            && replicas[j].commit.term < r.term
            && replicas[j].vote == i
            && replicas[j].term == r.term
            && !r.log.holds(replicas[j].commit))
          violation = "a voter elected a leader that would stop it";
    r.role = Role.LEADER;
    reigns.add(new Reign(i, r.term, twin, r.log, 0, 0, 0, 0));
    if (o.early && !o.wrongTrust && twin > 0) violation = "two leaders in one term";
    checkLeadersHoldCommits();
  }

  private void extend(int i, int voters, int members) {
    Replica r = replicas[i];
    int k = reignOf(i, r.term);
    Reign g = reigns.get(k);
    r.log =
        new Log(
            r.log,
            r.log.index + 1,
            r.term,
            g.twin,
            voters,
            members,
            voters == r.log.voters && members == r.log.members ? null : r.known);
    if (!o.lazyFlush) r.flushed = r.log;
    reigns.set(k, new Reign(i, g.term, g.twin, r.log, g.commit, g.acks, g.readAcks, g.since));
  }

  private void append(Move m) {
    Replica r = replicas[m.who];
    int k = reignOf(m.peer, m.term);
    Reign g = reigns.get(k);
    if (o.wrongTrust && !g.log.holds(r.commit)) return; // it ignores this leader, or stops
    seeTerm(r, g.term);
    r.role = Role.FOLLOWER;
    Log sent = g.log.upTo(m.arg);
    for (Log e = sent; o.withMembers && e != null; e = e.prev)
      if (!r.log.holds(e)) learn(m.who, e.known);
    if (r.log.upTo(m.arg).rank() != sent.rank()) r.log = sent;
    r.flushed = r.log;
    r.blank = false;
    if (sent.upTo(g.commit).index > r.commit.index)
      r.commit = r.log.upTo(sent.upTo(g.commit).index);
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
    if (index > r.commit.index) r.commit = prefix;
    r.settled = Math.max(r.settled, lastChange(prefix));
    if (prefix.holds(committed)) committed = prefix;
    else if (!committed.holds(prefix) && !o.wrongTrust)
      violation = "a committed entry was replaced";
    checkLeadersHoldCommits();
  }

  private void checkLeadersHoldCommits() {
    if (!o.early || o.wrongTrust || violation != null) return;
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
    if (majority(g.readAcks | bit(i), g.log.voters) && !o.wrongTrust)
      violation = "a stale read was confirmed";
  }

  private Disk disk(Replica r) {
    return new Disk(
        r.term,
        r.vote,
        r.flushed,
        0,
        r.settled,
        r.host,
        r.had,
        r.blank,
        r.commit.upTo(r.flushed.index));
  }

  private void start(int i, Disk d) {
    Replica r = replicas[i];
    r.term = d.term;
    r.vote = d.vote;
    r.log = r.flushed = d.log;
    r.floor = d.floor;
    r.commit = d.commit;
    r.settled = Math.min(d.settled, lastChange(d.log));
    r.role = Role.FOLLOWER;
    r.starting = true;
    r.start++;
    beginPoll(r);
    setSince(i, true);
    Mark mark = r.marks[r.host];
    r.known = mark.known;
    r.blank = d.blank;
    int highest = Math.max(d.had, Math.max(mark.rank, mark.had));
    r.had = highest > d.log.rank() ? highest : 0;
    if (o.markTerm) seeTerm(r, Math.max(r.had / 1000, mark.term));
    r.marked =
        mark.valid
            && (d.host == r.host || !o.diskNamesHost)
            && d.term >= mark.term
            && d.log.rank() >= mark.rank;
    if (!r.marked) forget(i);
    campaigns.replaceAll(
        c -> c.who == i ? new Campaign(i, c.term, c.rank, true, c.votes, c.known) : c);
  }

  private void beginPoll(Replica r) {
    r.polling = true;
    r.round = new Answer[replicas.length];
    r.previous = r.round;
  }

  /** Drops the votes and acknowledgements that nobody can count any more. */
  private void forgetDeadReplies() {
    campaigns.replaceAll(
        c -> {
          Replica r = replicas[c.who];
          boolean dead = c.orphan ? o.echo : r.term != c.term || r.role != Role.CANDIDATE;
          return dead && o.echo && (c.votes != 0 || !c.orphan)
              ? new Campaign(c.who, c.term, c.rank, true, 0, null)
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
    for (int i = 0; o.operator && i < replicas.length; i++)
      if (m.replicas[i].had > 0 && !m.replicas[i].blank) {
        if (!m.replicas[i].polling) m.apply(new Move(Kind.REPOLL, i));
        m.apply(new Move(Kind.ACCEPT, i));
      }
    for (int i = 0; i < replicas.length; i++)
      if (has(up, i) && m.replicas[i].starting) m.pollEveryone(i, up);
    for (int i = 0; i < replicas.length; i++)
      if (has(up, i) && m.replicas[i].starting) m.pollEveryone(i, up);
    for (int i = 0; i < replicas.length; i++) {
      if (!has(up, i)) continue;
      Replica r = m.replicas[i];
      if (r.starting) m.pollEveryone(i, up);
      if (r.floor > 0 && !r.starting) {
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
    Replica r = replicas[i];
    for (int pass = 0; pass < 7 && r.polling; pass++) {
      for (int j = 0; j < replicas.length; j++)
        if (j != i && has(up, j)) apply(new Move(Kind.HEAR, i, j, 0, 0));
      if (r.marked && vouchedFor(i)) apply(new Move(Kind.RESUME, i));
      else if (mayFinish(i, false)) apply(new Move(Kind.FINISH, i));
      else if (r.marked && pass > 0 && heardAll(i, false)) apply(new Move(Kind.FORGET, i));
      else nextRound(i, false);
    }
  }

  /** With one away, a process restart must not stop a group that would have recovered. */
  String restartIsAPause() {
    for (int away = 0; away < replicas.length; away++) {
      int up = ~bit(away);
      boolean allJoined = true;
      for (int i = 0; i < replicas.length; i++) allJoined &= i == away || !replicas[i].starting;
      if (!allJoined) continue;
      Model flushed = new Model(this);
      for (Replica r : flushed.replicas) if (r.role == Role.LEADER) r.role = Role.FOLLOWER;
      if (!flushed.canRecover(up)) continue;
      for (int who = 1; who < 1 << replicas.length; who++) {
        if (has(who, away) || Integer.bitCount(who) > o.together) continue;
        boolean voided = false; // while its poll was under way, and it has yet to hear so
        for (int i = 0; i < replicas.length; i++)
          for (Replica p : replicas) {
            long k = p.known.get(i), own = replicas[i].known.get(i);
            voided |= has(who, i) && (!replicas[i].announced || k != own && k >> 20 >= own >> 20);
          }
        int top = 0; // a floor that only the absent one reaches is a reason to wait
        for (int i = 0; i < replicas.length; i++)
          if (i != away && !replicas[i].starting) top = Math.max(top, replicas[i].flushed.rank());
        for (int i = 0; i < replicas.length; i++) voided |= has(who, i) && replicas[i].floor > top;
        if (voided) continue;
        Model m = new Model(this);
        for (int i = 0; i < replicas.length; i++)
          voided |= has(who, i) && replicas[i].confirmed != 0;
        if (voided) continue;
        for (int i = 0; i < replicas.length; i++)
          if (has(who, i)) m.apply(new Move(Kind.RESTART, i, i, 0, 0));
        for (int pass = 0; pass < 2; pass++) {
          for (int i = 0; i < replicas.length; i++)
            for (int j = 0; j < replicas.length; j++)
              if (i != j && i != away && j != away) m.apply(new Move(Kind.TELL, i, j, 0, 0));
          for (int i = 0; i < replicas.length; i++)
            if (has(who, i) && m.replicas[i].starting) m.pollEveryone(i, up);
        }
        for (int i = 0; i < replicas.length; i++)
          if (has(who, i) && m.replicas[i].starting && has(committed.voters, i))
            return "waits with " + (char) ('A' + away) + " away, after restarts of set " + who;
      }
    }
    return null;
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
