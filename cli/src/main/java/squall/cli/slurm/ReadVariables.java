package squall.cli.slurm;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.Iterables;
import com.google.common.collect.ListMultimap;
import com.google.common.collect.Multimaps;
import com.google.common.collect.SetMultimap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import squall.api.GivenFiles.Candidate;
import squall.api.NamedScripts;
import squall.api.Script;
import squall.api.shell.Arguments;
import squall.api.shell.Block;
import squall.api.shell.Code;
import squall.api.shell.Command;
import squall.api.shell.ShellCode;
import squall.cli.slurm.VariableUses.Fact;

/** Finds the variables that scripts expect from their environment, as they read before they set. */
final class ReadVariables {
  /**
   * @param hasDefault the script gives it one, or tests whether it is set
   */
  record Read(String script, String name, boolean hasDefault) {}

  private static final int MOST_NESTED = 100;
  private static final int MOST_DATA_FILES = 500;

  /** The read gets the environment's value unless the fact holds by then. */
  private record Need(Read read, Fact fact) {}

  /** The commands of a script, or of one of its functions. */
  private record Body(Script script, List<Command> commands) {}

  private final NamedScripts named;
  private final Map<String, Body> functions = new HashMap<>();
  private final Map<Body, Walk> walks = new HashMap<>();
  private final Map<Script, Walk> scripts = new HashMap<>();
  private final Map<Candidate, List<String>> inData = new HashMap<>();
  private final Set<String> setHere;
  private int nested;

  private ReadVariables(NamedScripts named, Set<String> setHere) {
    this.setHere = setHere;
    this.named = named;
  }

  /** Those of the {@code others} that it does not name are taken to run at the script's end. */
  static List<Read> in(Script main, NamedScripts named, List<Script> others, Set<String> setHere) {
    ReadVariables reader = new ReadVariables(named, setHere);
    Walk walk = reader.walk(main);
    walk.finish();
    for (Script script : Iterables.concat(named.all(), others)) {
      if (!reader.scripts.containsKey(script)) {
        walk.start(reader.walk(script), walk.end);
      }
    }
    return walk.needs.stream().map(Need::read).distinct().toList();
  }

  private Walk walk(Script script) {
    Walk walk = scripts.get(script);
    if (walk == null) {
      walk = new Walk(script);
      scripts.put(script, walk);
      walk.over(named.commands(script));
      if (!script.isShell()) {
        walk.readOtherLanguage();
      }
    }
    return walk;
  }

  private Walk walk(Body function) {
    Walk walk = walks.get(function);
    if (walk == null) {
      walk = new Walk(function.script());
      walks.put(function, walk);
      walk.steps(function.commands());
    }
    return walk;
  }

  /** What some commands need of whatever runs them, and what they leave for it. */
  private final class Walk {
    final Set<Need> needs = new LinkedHashSet<>();

    /** What surely holds after them. */
    final Set<Fact> end = new HashSet<>();

    private final Script script;
    private final SetMultimap<Block, Fact> facts = HashMultimap.create();
    private final Set<String> locals = new HashSet<>();

    /** Functions and traps, which may run though no command is seen to call them. */
    private final Set<Body> later = new LinkedHashSet<>();

    private boolean exportsAll;
    private boolean mayHaveReturned;

    Walk(Script script) {
      this.script = script;
    }

    void over(List<Command> commands) {
      ListMultimap<String, Command> bodies = Multimaps.index(commands, it -> it.block().function());
      for (String name : bodies.keySet()) {
        if (!name.isEmpty()) {
          Body body = new Body(script, bodies.get(name));
          functions.put(name, body);
          later.add(body);
        }
      }
      steps(bodies.get(""));
    }

    void steps(List<Command> commands) {
      if (nested++ < MOST_NESTED) {
        commands.forEach(this::step);
      }
      nested--;
    }

    void readOtherLanguage() {
      VariableUses.readBy(script).forEach(name -> read(script.name(), name, Set.of()));
      readData(script, Set.of());
      named.namedBy(script).forEach(helper -> start(walk(helper), end));
    }

    void finish() {
      for (Body body : List.copyOf(later)) {
        if (!walks.containsKey(body)) {
          include(walk(body), end);
        }
      }
    }

    /** Another process has only what is exported. */
    void start(Walk other, Set<Fact> known) {
      other.finish();
      for (Need need : List.copyOf(other.needs)) {
        Fact.both(need.fact().name()).stream()
            .filter(fact -> !known.contains(fact))
            .forEach(fact -> needs.add(new Need(need.read(), fact)));
      }
    }

    private void include(Walk other, Set<Fact> known) {
      List.copyOf(other.needs).stream()
          .filter(it -> !known.contains(it.fact()))
          .forEach(needs::add);
      later.addAll(other.later);
    }

    private void step(Command command) {
      Set<Fact> known = new HashSet<>();
      for (Block block = command.block(); block != null; block = block.outer()) {
        known.addAll(facts.get(block));
      }
      List<Code> inner = Code.givenTo(command).stream().filter(Code::isShell).toList();
      VariableUses.readBy(command, inner.isEmpty())
          .forEach(name -> read(script.name(), name, known));
      known.addAll(VariableUses.givenToProgram(command));
      VariableUses.mentionedBy(command).forEach(name -> read(script.name(), name, known));
      readData(command, known);
      call(command, known);
      // What this shell expands, the inner one gets as text.
      VariableUses.readBy(command, false).forEach(name -> known.addAll(Fact.both(name)));
      inner.forEach(code -> readInner(code, command, known));
      exportsAll = VariableUses.exportsAllAfter(command, exportsAll);
      locals.addAll(VariableUses.madeLocalBy(command));
      mayHaveReturned |= command.arguments().get(0).equals("return");
      VariableUses.setBy(command).forEach(fact -> establish(fact, command.block()));
    }

    private void call(Command command, Set<Fact> known) {
      Arguments arguments = command.arguments();
      Set<Script> helpers = named.namedBy(command);
      Body function = functions.get(arguments.get(0));
      if (function != null) {
        include(walk(function), known);
        adopt(walk(function), command.block());
      }
      for (Script helper : helpers) {
        if (!arguments.sources()) {
          start(walk(helper), known);
          continue;
        }
        include(walk(helper), known);
        if (helpers.size() == 1) {
          adopt(walk(helper), command.block());
        }
      }
    }

    private void readInner(Code code, Command command, Set<Fact> known) {
      Body body = new Body(script, ShellCode.read(code.text()).commands());
      switch (command.arguments().get(0)) {
        case "trap" -> later.add(body);
        case "eval" -> {
          include(walk(body), known);
          adopt(walk(body), command.block());
        }
        default -> start(walk(body), known);
      }
    }

    private void adopt(Walk other, Block block) {
      List.copyOf(other.end).stream()
          .filter(fact -> !other.locals.contains(fact.name()))
          .forEach(fact -> establish(fact, block));
    }

    private void establish(Fact fact, Block where) {
      if (exportsAll && !fact.isExport()) {
        establish(new Fact(fact.name(), true), where);
      }
      for (Block block = where; block != null; block = block.outer()) {
        facts.put(block, fact);
        if (block.outer() == null && !mayHaveReturned) {
          end.add(fact);
        }
        if (!block.isShared() && !facts.containsEntry(block.alternative(), fact)) {
          break;
        }
      }
    }

    private void readData(Object commandOrScript, Set<Fact> known) {
      for (Candidate file : named.dataNamedBy(commandOrScript)) {
        if (inData.size() < MOST_DATA_FILES) {
          inData.computeIfAbsent(
              file, it -> it.readText().map(VariableUses::readInData).orElse(List.of()));
        }
        inData.getOrDefault(file, List.of()).forEach(name -> read(file.path(), name, known));
      }
    }

    private void read(String where, String word, Set<Fact> known) {
      for (String name : meantBy(word)) {
        Fact isSet = new Fact(name, false);
        if (!known.contains(isSet)) {
          needs.add(new Need(new Read(where, name, VariableUses.hasDefault(script, name)), isSet));
        }
      }
    }
  }

  /** A name may be put together, as in FW_$board. */
  private List<String> meantBy(String word) {
    if (word.matches("[A-Z]\\w*_")) {
      return setHere.stream()
          .filter(name -> name.startsWith(word) && !name.startsWith("SLURM"))
          .toList();
    }
    return word.matches("_[A-Z]\\w*+")
        ? setHere.stream().filter(name -> name.endsWith(word) && !name.startsWith("SLURM")).toList()
        : List.of(word);
  }
}
