import java.util.*;
import java.util.concurrent.atomic.*;
import java.util.stream.IntStream;

/**
 * Searches {@link Model}. Usage: {@code cases}, or {@code all|walk [draft] [option=value ...]}, or
 * {@code play [draft] [option=value ...] : move, move, ...}.
 */
final class Check {
  record Path(Path before, Model.Move move) {}

  record Node(Model state, Path path) {}

  /** The rule as first written, read kindly: polls carry a nonce, and a floor ends once reached. */
  static final String FIRST_DRAFT =
      "ask=meet scope=newest twice=false echo=false repoll=false"
          + " storeFloor=true lagNonVoters=false";

  final Model.Options o;
  final long deadline;
  final LongAdder count = new LongAdder();
  final AtomicReference<List<Model.Move>> found = new AtomicReference<>();
  final List<int[]> renamings = new ArrayList<>();
  AtomicLongArray seen;
  volatile boolean cutShort;

  Check(Model.Options o) {
    this.o = o;
    deadline = System.currentTimeMillis() + 1000L * o.seconds;
  }

  public static void main(String[] args) throws ReflectiveOperationException {
    if (!args[0].equals("cases")) {
      run(String.join(" ", args));
      return;
    }
    int wrong = 0;
    for (String block :
        CASES.split("\n\n")) { // a title, then "options -> outcome" lines, then moves
      String[] parts = block.replace("ELECT", ELECT).split("\n:");
      System.out.println("\n" + parts[0].lines().findFirst().orElseThrow());
      for (String line : parts[0].lines().skip(1).toList()) {
        String[] sides = line.split(" -> ");
        String outcome =
            run(sides[0] + (parts.length > 1 ? " :" + parts[1].replace('\n', ' ') : ""));
        if (!outcome.contains(sides[1])) {
          wrong++;
          System.out.println("  UNEXPECTED; wanted: " + sides[1]);
        }
      }
    }
    System.out.println("\n" + wrong + " unexpected outcomes");
    System.exit(wrong == 0 ? 0 : 1);
  }

  static String run(String line) throws ReflectiveOperationException {
    Model.Options o = new Model.Options();
    String[] parts = line.replace("draft", FIRST_DRAFT).split(":", 2);
    for (String word : parts[0].trim().split(" +")) {
      if (!word.contains("=")) continue;
      var field = Model.Options.class.getField(word.split("=")[0]);
      String value = word.split("=")[1];
      if (field.getType() == int.class) field.setInt(o, Integer.parseInt(value));
      else if (field.getType() == boolean.class) field.setBoolean(o, Boolean.parseBoolean(value));
      else field.set(o, value);
    }
    System.out.println("> " + line.split(":")[0].trim());
    Check check = new Check(o);
    String outcome =
        switch (line.split(" ")[0]) {
          case "all" -> check.exhaust();
          case "walk" -> check.walk();
          case "play" -> check.play(parts[1]);
          default -> throw new IllegalArgumentException("expected cases, all, walk or play");
        };
    if (check.found.get() != null)
      outcome += "\n  " + check.describe(check.shrink(check.found.get()));
    System.out.println("  " + outcome);
    return outcome;
  }

  String verdict(Model m) {
    if (m.violation != null || !o.live) return m.violation;
    boolean waiting = Arrays.stream(m.replicas).anyMatch(r -> r.starting || r.floor > 0);
    return waiting && !m.canRecover(-1) ? "stuck for good with every replica up" : null;
  }

  boolean stopped() {
    if (System.currentTimeMillis() > deadline) cutShort = true;
    return cutShort || found.get() != null;
  }

  // ---- Every state: breadth first while the frontier is small, then depth first

  String exhaust() {
    seen = new AtomicLongArray(1 << o.tableBits);
    permute(IntStream.range(0, o.n + o.spares).toArray(), 0);
    List<Node> frontier = List.of(new Node(new Model(o), null));
    while (!frontier.isEmpty() && frontier.size() < 500_000) {
      frontier = frontier.parallelStream().flatMap(n -> expand(n).stream()).toList();
    }
    List<Node> roots = frontier;
    AtomicInteger next = new AtomicInteger();
    onEveryCore(
        () -> {
          for (int k; (k = next.getAndIncrement()) < roots.size(); ) descend(roots.get(k));
        });
    return String.format(
        "%,d states, %s",
        count.sum(),
        found.get() != null
            ? "FAILED"
            : cutShort ? "no violation, NOT exhausted" : "no violation, exhausted");
  }

  static void onEveryCore(Runnable work) {
    IntStream.range(0, Runtime.getRuntime().availableProcessors())
        .parallel()
        .forEach(k -> work.run());
  }

  void descend(Node node) {
    for (Node child : expand(node)) descend(child);
  }

  List<Node> expand(Node node) {
    List<Node> out = new ArrayList<>();
    if (stopped()) return out;
    for (Model.Move move : node.state.moves()) {
      Model m = new Model(node.state);
      m.apply(move);
      if (m.violation == null && !firstVisit(fingerprint(m))) continue;
      Path path = new Path(node.path, move);
      if (verdict(m) == null) {
        out.add(new Node(m, path));
        continue;
      }
      LinkedList<Model.Move> trace = new LinkedList<>();
      for (Path p = path; p != null; p = p.before) trace.addFirst(p.move);
      found.compareAndSet(null, trace);
    }
    return out;
  }

  boolean firstVisit(long print) {
    for (int probe = 0; probe < 10_000; probe++) {
      int slot = (int) (print + probe) & seen.length() - 1;
      if (seen.get(slot) == 0 && seen.compareAndSet(slot, 0, print)) {
        count.increment();
        return true;
      }
      if (seen.get(slot) == print) return false;
    }
    cutShort = true; // the table is full
    return false;
  }

  void permute(int[] p, int from) {
    if (from == o.n) renamings.add(p);
    for (int k = from; k < o.n; k++) {
      int[] q = p.clone();
      q[from] = p[k];
      q[k] = p[from];
      permute(q, from + 1);
    }
  }

  /** A 64-bit hash that is equal for states that differ only in the founders' names. */
  long fingerprint(Model m) {
    long[] key = new long[o.n];
    for (int i = 0; i < o.n; i++) {
      Model.Replica r = m.replicas[i];
      key[i] = mix(mix(mix(r.term, r.log.rank()), r.role.ordinal()), r.starting ? -1 : r.floor);
    }
    long least = Long.MAX_VALUE;
    next:
    for (int[] p : renamings) {
      for (int i = 0; i < o.n; i++) {
        for (int j = 0; j < o.n; j++) if (key[i] < key[j] && p[i] > p[j]) continue next;
      }
      least = Math.min(least, hash(m, p));
    }
    return least;
  }

  long hash(Model m, int[] p) {
    long sum =
        mix(hash(m.committed, p), m.restarts << 24 | m.losses << 16 | m.backups << 8 | m.changes);
    for (int i = 0; i < p.length; i++) {
      Model.Replica r = m.replicas[i];
      long h =
          mix(p[i], hash(new Model.Disk(r.term, r.vote, r.log, r.floor, r.settled, r.host), p));
      h =
          mix(
              h,
              r.flushed.index() << 4
                  | r.role.ordinal() << 2
                  | (r.starting ? 2 : 0)
                  | (r.lost ? 1 : 0));
      h = mix(mix(h, hash(r.poll, p)), rename(r.heard, p) << 8 | rename(r.spoiled, p));
      h =
          mix(
              mix(h, rename(r.unsure, p) * 8 + r.joinedOn * 4 + (r.marked ? 1 : 0)),
              rename(r.joined, p) << 16 | places(r.vouching, p));
      h = mix(h, rename(r.heardEarlier, p));
      for (int j = 0; j < p.length; j++)
        h +=
            mix(
                p[j] + 77,
                Model.age(r.withdrew, j) << 16
                    | Model.age(r.heardAt, j) << 8
                    | rename((int) (r.told >> 8 * j) & 255, p));
      for (Model.Mark k : r.marks)
        h = mix(mix(h, k.term() << 20 | k.rank()), places(k.tickets(), p));
      for (int q = 0; r.held != null && q < r.held.length; q++)
        h += mix(2 * p[q / 2] + q % 2, places(r.held[q], p));
      if (m.losses < o.losses) h = mix(h, hash(r.backup, p));
      for (int j = 0; r.oldAnswers != null && j < p.length; j++)
        h += mix(p[j], hash(r.oldAnswers[j], p));
      sum += mix(h, 1);
    }
    for (Model.Campaign c : m.campaigns) {
      sum +=
          mix(
              mix(mix(p[c.who()] << 8 | c.term(), c.rank()), rename(c.votes(), p)),
              c.orphan() ? 2 : 3);
    }
    for (Model.Reign g : m.reigns) {
      long acks = 0;
      for (int j = 0; j < p.length; j++) acks |= (long) (g.ack(j) | g.since(j) << 4) << 8 * p[j];
      long h =
          mix(p[g.who()] << 24 | g.term() << 16 | g.twin() << 8 | g.commit(), hash(g.log(), p));
      sum += mix(mix(h, acks), rename(g.readAcks(), p));
    }
    return sum;
  }

  long hash(Model.Disk d, int[] p) {
    if (d == null) return 0;
    return mix(
        mix(mix(hash(d.log(), p), d.host() << 16 | d.term() << 8 | d.settled()), d.floor()),
        d.vote() < 0 ? d.vote() : p[d.vote()]);
  }

  long hash(Model.Answer a, int[] p) {
    if (a == null) return 0;
    return mix(
        mix(hash(a.log(), p), a.term() << 9 | a.settled() << 1 | (a.recovering() ? 1 : 0)),
        a.floor());
  }

  long hash(Model.Log log, int[] p) {
    long h = 1;
    for (Model.Log e = log; e.prev() != null; e = e.prev()) {
      int membership = o.changes == 0 ? 0 : rename(e.voters(), p) << 8 | rename(e.members(), p);
      h = mix(h, e.term() << 24 | e.twin() << 16 | membership);
    }
    return h;
  }

  static int places(int set, int[] p) {
    int out = 0;
    for (int i = 0; i < p.length; i++) out |= (set >> 2 * i & 3) << 2 * p[i];
    return out;
  }

  static int rename(int set, int[] p) {
    int out = 0;
    for (; set != 0; set &= set - 1) out |= 1 << p[Integer.numberOfTrailingZeros(set)];
    return out;
  }

  static long mix(long a, long b) {
    long h = (a + 0x632BE59BD9B4E019L) * 0x9E3779B97F4A7C15L;
    h = (h ^ h >>> 32) + b;
    h *= 0xD1342543DE82EF95L;
    h = (h ^ h >>> 29) * 0xAF251AF3B0F025B5L;
    return h ^ h >>> 32;
  }

  // ---- Random walks. Each has its own mix of moves, and slow replicas that change as it goes.

  String walk() {
    AtomicLong next = new AtomicLong();
    onEveryCore(
        () -> {
          while (!stopped()) walk(new SplittableRandom(mix(o.seed, next.getAndIncrement())));
        });
    return String.format(
        "%,d walks, %,d moves, %s",
        next.get(), count.sum(), found.get() != null ? "FAILED" : "no violation");
  }

  void walk(SplittableRandom random) {
    Model m = new Model(o);
    double[] weight = new double[Model.Kind.values().length], pace = new double[m.replicas.length];
    for (Model.Kind kind : Model.Kind.values()) {
      weight[kind.ordinal()] =
          Math.pow(8, random.nextDouble(-1, 1))
              * switch (kind) {
                case CAMPAIGN, SEE_TERM, RESTART, BACKUP, REPOLL -> 0.03;
                case FORGET -> 0.3;
                case WIPE, ROLLBACK -> 0.1;
                case WIN, COMMIT, FINISH, RESUME, JOIN, CHANGE, HEAR -> 3;
                default -> 1;
              };
    }
    List<Model.Move> trace = new ArrayList<>();
    int period = 3 + random.nextInt(25);
    for (int step = 0; step < o.steps; step++) {
      if (step % period == 0) Arrays.setAll(pace, i -> random.nextInt(3) == 0 ? 0.005 : 1);
      Model.Move pick = null;
      double total = 0;
      for (Model.Move move : m.moves()) {
        double w = weight[move.kind().ordinal()] * Math.min(pace[move.who()], pace[move.peer()]);
        if (isRepeat(m, move)) w *= 0.01;
        total += w;
        if (random.nextDouble() * total < w) pick = move;
      }
      if (pick == null) break;
      m.apply(pick);
      trace.add(pick);
      if ((m.violation != null || step % 10 == 9) && verdict(m) != null) {
        found.compareAndSet(null, trace);
        break;
      }
    }
    count.add(trace.size());
  }

  static boolean isRepeat(Model m, Model.Move move) {
    Model.Replica r = m.replicas[move.who()];
    if (move.term() != r.term) return false;
    if (move.kind() == Model.Kind.VOTE) return r.vote == move.peer();
    return move.kind() == Model.Kind.APPEND
        && r.log.holds(m.reigns.get(m.reignOf(move.peer(), move.term())).log().upTo(move.arg()));
  }

  // ---- Traces. A move reads "who KIND [peer] [tTERM] [#arg]", with replicas named A, B, C ...

  String play(String script) {
    o.terms = o.entries = o.restarts = o.losses = o.backups = o.changes = 99;
    Model m = new Model(o);
    int up = -1;
    for (String text : script.trim().split(" *, *")) {
      String[] words = text.split(" +");
      int who = words[0].charAt(0) - 'A', peer = who, term = 0, arg = 0;
      if (words[1].equals("AWAY")) { // left out of the closing liveness check
        up &= ~Model.bit(who);
        continue;
      }
      for (String w : Arrays.copyOfRange(words, 2, words.length)) {
        if (w.charAt(0) == 't') term = Integer.parseInt(w.substring(1));
        else if (w.charAt(0) == '#') arg = Integer.parseInt(w.substring(1));
        else peer = w.charAt(0) - 'A';
      }
      Model.Move move = new Model.Move(Model.Kind.valueOf(words[1]), who, peer, term, arg);
      if (!m.moves().contains(move)) return "refused at " + text;
      m.apply(move);
      if (m.violation != null) return "FAILED: " + m.violation;
    }
    return m.canRecover(up) ? "recovers" : "waits";
  }

  String replay(List<Model.Move> trace) {
    Model m = new Model(o);
    for (Model.Move move : trace) {
      if (m.violation != null || !m.moves().contains(move)) return null;
      m.apply(move);
    }
    return verdict(m);
  }

  /** Removes moves, one or two at a time, for as long as the trace still fails. */
  List<Model.Move> shrink(List<Model.Move> trace) {
    for (int a = trace.size() - 1; a >= 0; a--) {
      for (int b = a; b >= 0; b--) {
        List<Model.Move> shorter = new ArrayList<>(trace);
        shorter.remove(a);
        if (b < a) shorter.remove(b);
        if (replay(shorter) != null) return shrink(shorter);
      }
    }
    return trace;
  }

  String describe(List<Model.Move> trace) {
    StringJoiner text = new StringJoiner(", ");
    for (Model.Move m : trace) {
      text.add(
          (char) ('A' + m.who())
              + " "
              + m.kind()
              + (m.peer() == m.who() ? "" : " " + (char) ('A' + m.peer()))
              + (m.term() == 0 ? "" : " t" + m.term())
              + (m.arg() == 0 ? "" : " #" + m.arg()));
    }
    return replay(trace) + ": " + text;
  }

  // ---- The counterexamples, the required outcomes, and proof that each clause is needed

  static final String ELECT = "A CAMPAIGN, B VOTE A t1, A WIN, A PROPOSE, B APPEND A t1 #1";

  static final String CASES =
      """
      1. Five voters: the leader that holds the acknowledgement is not asked
      play n=5 early=false draft -> replaced
      play n=5 early=false -> refused at B FINISH
      : A CAMPAIGN, B VOTE A t1, C VOTE A t1, A WIN, A PROPOSE, B APPEND A t1 #1, B WIPE, B HEAR C,
      B HEAR D, B HEAR E, B FINISH, C APPEND A t1 #1, A COMMIT #1, D SEE_TERM t1, D CAMPAIGN, B VOTE D t2,
      E VOTE D t2, D WIN, D PROPOSE, B APPEND D t2 #1, E APPEND D t2 #1, D COMMIT #1

      2. A vote asked for by an earlier start
      play early=false draft -> replaced
      play early=false -> refused at A WIN
      : A CAMPAIGN, A WIPE, A HEAR B, A HEAR C, A FINISH, B VOTE A t1, B WIPE, B HEAR A, B HEAR C,
      B FINISH, A CAMPAIGN, A WIN, B CAMPAIGN, C VOTE B t1, B WIN, A PROPOSE, C APPEND A t1 #1,
      A COMMIT #1, B PROPOSE, C APPEND B t1 #1, B COMMIT #1

      3. A stored floor that no log reaches, after a power loss with every disk intact
      play lazyFlush=true draft -> waits
      play lazyFlush=true -> recovers
      : ELECT, A PROPOSE, B RESTART, B HEAR A, B HEAR C, B FINISH, A RESTART, B RESTART, C RESTART

      4. Five voters: a slow poll misses an entry that moves between disks
      play n=5 draft shareFloor=true -> lacks
      play n=5 -> refused at B FINISH
      : A CAMPAIGN, B VOTE A t1, C VOTE A t1, A WIN, A PROPOSE, B APPEND A t1 #1, C APPEND A t1 #1,
      A COMMIT #1, B WIPE, C WIPE, B HEAR C, C HEAR A, C HEAR B, C HEAR D, C HEAR E, C FINISH,
      C APPEND A t1 #1, A WIPE, B HEAR A, B HEAR D, B HEAR E, B FINISH, D SEE_TERM t1, D CAMPAIGN,
      B VOTE D t2, E VOTE D t2, D WIN

      5. The newest membership is an uncommitted removal of the real leader
      play draft -> lacks
      play -> refused at B FINISH
      : ELECT, C APPEND A t1 #1, A COMMIT #1, A CHANGE #2, C CAMPAIGN, B VOTE C t2, C WIN, C PROPOSE,
      B APPEND C t2 #2, C COMMIT #2, B WIPE, B HEAR A, B FINISH, A SEE_TERM t2, A CAMPAIGN, B VOTE A t3, A WIN

      6. From two voters back to three: the promotion commits without the other voter
      play spares=1 draft -> lacks
      play spares=1 -> refused at A FINISH
      : ELECT, A COMMIT #1, A CHANGE #2, B APPEND A t1 #2, A COMMIT #2, A BACKUP, A CHANGE #3,
      B APPEND A t1 #3, A COMMIT #3, A CHANGE #3, D APPEND A t1 #4, A COMMIT #4, A ROLLBACK, A HEAR B,
      A FINISH, B CAMPAIGN, A VOTE B t2, B WIN

      7. A learner holds the best log, and cannot be elected
      play spares=1 lazyFlush=true lagNonVoters=false -> waits
      play spares=1 lazyFlush=true -> refused at D APPEND
      : ELECT, A FLUSH, A COMMIT #1, A CHANGE #3, A FLUSH, B APPEND A t1 #2, A COMMIT #2, A PROPOSE,
      D APPEND A t1 #3, A RESTART, B RESTART, C RESTART, D RESTART

      8. MicroRaft's commit by 2 of 4 voters, with no restart at all
      play n=4 early=false evenQuorum=true -> replaced
      play n=4 early=false -> refused at D COMMIT
      : A CAMPAIGN, B VOTE A t1, C VOTE A t1, A WIN, A PROPOSE, B APPEND A t1 #1, C APPEND A t1 #1,
      D APPEND A t1 #1, A COMMIT #1, A CHANGE #1, D CAMPAIGN, B VOTE D t2, C VOTE D t2, D WIN, D PROPOSE,
      B APPEND D t2 #2, D COMMIT #2, A SEE_TERM t2, A CAMPAIGN, C VOTE A t3, A WIN, A PROPOSE,
      C APPEND A t3 #3, A COMMIT #3

      A replica that is still polling confirms a deposed leader's read
      play silent=false -> stale read
      play -> refused at C CONFIRM
      : ELECT, A COMMIT #1, B CAMPAIGN, C VOTE B t2, B WIN, B PROPOSE, C APPEND B t2 #2, B COMMIT #2,
      C WIPE, A READ, C CONFIRM A t1

      Row 1: an empty disk; the others are up
      play -> recovers
      : ELECT, A COMMIT #1, B WIPE

      Row 2: the same, while the only up-to-date replica is away
      play -> waits
      : ELECT, A COMMIT #1, B WIPE, A AWAY

      Row 3: all lose power
      play lazyFlush=true -> recovers
      : ELECT, A PROPOSE, A RESTART, B RESTART, C RESTART

      Row 4: C is voted out; then B returns on a disk from before that
      play -> recovers
      : ELECT, A COMMIT #1, B BACKUP, C AWAY, A CHANGE #2, B APPEND A t1 #2, A COMMIT #2, B ROLLBACK

      Row 4: C is voted out; then both the others restart
      play -> recovers
      : ELECT, A COMMIT #1, C AWAY, A CHANGE #2, B APPEND A t1 #2, A COMMIT #2, A RESTART, B RESTART

      Row 5: B restarts intact, and the leader dies before B reaches its floor
      play -> waits
      : ELECT, A COMMIT #1, A PROPOSE, B RESTART, B HEAR A, B HEAR C, B FINISH, A AWAY

      The search finds a fault when any one clause is taken out
      all ask=none -> FAILED
      all ask=bare -> FAILED
      all takeTerm=false -> FAILED
      all markVoted=false -> FAILED
      all floor=false -> FAILED
      all silent=false -> FAILED
      all nonce=false restarts=1 -> FAILED
      all echo=false losses=2 -> FAILED
      all reportUnflushed=false lazyFlush=true -> FAILED
      all repoll=false restarts=2 -> stuck
      all storeFloor=true restarts=2 -> stuck
      all shareFloor=true restarts=1 -> stuck
      walk n=5 ask=meet terms=3 entries=3 -> FAILED
      walk n=5 twice=false terms=4 entries=3 losses=6 seconds=300 -> FAILED
      walk scope=learners spares=1 changes=3 terms=4 entries=7 seconds=300 -> FAILED
      walk scope=pending spares=1 changes=3 terms=4 entries=7 seconds=300 -> FAILED
      walk lagNonVoters=false spares=1 changes=3 terms=4 entries=7 -> stuck
      all -> no violation, exhausted
      """;
}
