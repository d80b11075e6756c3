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
    run(String.join(" ", args));
  }

  static String run(String line) throws ReflectiveOperationException {
    Model.Options o = new Model.Options();
    String[] parts = line.split(":", 2);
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
    if (m.excused) return null;
    if (m.violation == null && o.asPause) return m.restartIsAPause();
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
    o.steps = 0;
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

  long fingerprint(Model m) {
    long h =
        mix(
            hash(m.committed) + m.retired,
            m.trusts << 30 | m.restarts << 24 | m.losses << 16 | m.backups << 8 | m.changes);
    for (Model.Replica r : m.replicas) {
      h =
          mix(
              mix(mix(h, r.term << 8 | r.vote + 2), hash(r.log)),
              r.floor << 16 | r.settled << 8 | r.host);
      h =
          mix(
              h,
              r.flushed.index() << 8
                  | r.role.ordinal() << 5
                  | (r.starting ? 1 : 0)
                  | (r.lost ? 2 : 0)
                  | (r.marked ? 4 : 0)
                  | (r.polling ? 8 : 0)
                  | (r.unaware ? 16 : 0));
      h =
          mix(
              mix(h, m.accepts << 8 | m.reboots),
              r.had << 2 | (r.blank ? 1 : 0) | (r.rebooted ? 2 : 0));
      for (Model.Mark k : r.marks) h = mix(mix(h, k.term() << 20 | k.rank()), k.had());
      if (r.backup != null) h = mix(h, r.backup.had() * 2 + (r.backup.blank() ? 1 : 0));
      for (int j = 0; r.polling && j < m.replicas.length; j++)
        if (r.round[j] != null)
          h = mix(mix(h, r.round[j].floor()), r.round[j].had() * 2 + (r.round[j].blank() ? 1 : 0));
      h = mix(h, hash(r.commit));
      h = mix(mix(h, hash(r.known)), r.announced ? 0 : r.confirmed);
      for (Model.Mark k : r.marks)
        h =
            !k.valid()
                ? mix(h, 0)
                : mix(
                    mix(
                        mix(h, k.term() << 20 | k.rank()),
                        k.floor() * 2 + (k.life() == r.lastLife ? 1 : 0)),
                    hash(k.known()));
      if (m.losses < o.losses && r.backup != null)
        h =
            mix(
                mix(h, hash(r.backup.log())),
                r.backup.term() << 16 | r.backup.settled() << 8 | r.backup.host());
      for (int j = 0; r.polling && j < m.replicas.length; j++) {
        Model.Answer a = r.round[j], b = r.previous[j];
        h =
            a == null
                ? mix(h, 0)
                : mix(
                    mix(mix(h, hash(a.log())), hash(a.known())),
                    a.term() << 24
                        | a.settled() << 16
                        | a.start() << 8
                        | (a.joined() ? 1 : 0)
                        | (a.marked() ? 2 : 0));
        int i = Arrays.asList(m.replicas).indexOf(r);
        h =
            b == null || r.marked
                ? mix(h, 0)
                : mix(h, 2 + b.start() * 2 + (b.known().get(i).equals(r.known.get(i)) ? 1 : 0));
      }
    }
    for (Model.Campaign c : m.campaigns)
      h +=
          mix(
              mix(mix(mix(c.who() << 8 | c.term(), c.rank()), c.votes()), c.orphan() ? 2 : 3),
              hash(c.known()));
    for (Model.Reign g : m.reigns)
      h +=
          mix(
              mix(
                  mix(
                      mix(
                          g.who() << 24 | g.term() << 16 | g.twin() << 8 | g.commit(),
                          hash(g.log())),
                      g.acks()),
                  g.readAcks()),
              g.since());
    return h;
  }

  static long hash(List<Long> known) {
    long h = 1;
    if (known != null) for (long number : known) h = mix(h, number);
    return h;
  }

  static long hash(Model.Log log) {
    long h = 1;
    for (Model.Log e = log; e.prev() != null; e = e.prev())
      h =
          mix(
              mix(h, e.term() << 24 | e.twin() << 16 | e.voters() << 8 | e.members()),
              hash(e.known()));
    return h;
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
                case CAMPAIGN, SEE_TERM, RESTART, REBOOT, BACKUP, REPOLL, RETIRE -> 0.04;
                case FORGET, LATE, TELL, TRUST, SWEEP -> 0.2;
                case WIPE, ROLLBACK -> 0.1;
                case WIN, COMMIT, FINISH, RESUME, JOIN, CHANGE -> 3;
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
      if (!m.excused && (m.violation != null || step % 10 == 9) && verdict(m) != null) {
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
}
