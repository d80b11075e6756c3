package squall.api.scripts.shell;

import com.google.common.collect.Iterables;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import squall.api.scripts.shell.Command.Redirection;
import squall.api.scripts.shell.Word.Part;
import squall.api.scripts.shell.Word.Quoting;
import squall.api.scripts.shell.Word.Text;

/** Groups the words of shell code into commands, and adds them to a {@link ShellCode}. */
final class CommandReader implements WordReader.Substitutions {
  private static final Pattern REST_OF_LINE = Pattern.compile("[^\n]*+");
  private static final Pattern DESCRIPTOR = Pattern.compile("\\d{1,9}+(?=[<>][^(])");
  private static final Pattern REDIRECTION =
      Pattern.compile("<<<|<<-?|&>>?|>>|>\\||[<>]&|<>|[<>](?!\\()");
  private static final Pattern ENDS_BRANCH = Pattern.compile(";;&?|;&");
  private static final Pattern NO_PARAMETERS = Pattern.compile("[ \t]*+\\([ \t]*+\\)");
  private static final Pattern OPTION_OF_TIME = Pattern.compile("[ \t]++-p\\b");

  /** A here-document, whose lines come after the line of its command. */
  private record Document(Command command, Word last, boolean isIndented) {}

  private final ShellCode code;
  private final List<Command> commands;
  private final WordReader in;
  private final BitSet captured = new BitSet();
  private final int firstOwn;
  private List<Document> documents = new ArrayList<>();
  private Nesting nesting;
  private @Nullable Command feeder;

  /** Where the latest command begins, be it simple or compound. */
  private int firstOfLatest;

  CommandReader(ShellCode code, Block block, int depth) {
    this.code = code;
    commands = code.commands();
    nesting = new Nesting(block);
    firstOwn = commands.size();
    firstOfLatest = firstOwn;
    in = new WordReader(code.text(), depth, this);
  }

  void readAll() {
    while (in.hasMore()) {
      readList();
    }
    captured.stream().forEach(number -> commands.get(firstOwn + number).isCaptured = true);
  }

  @Override
  public void readInParentheses() {
    Nesting outer = nesting;
    List<Document> awaited = documents;
    int first = commands.size();
    nesting = new Nesting(outer.block().inner());
    documents = new ArrayList<>();
    readList();
    nesting = outer;
    awaited.addAll(documents);
    documents = awaited;
    capture(first);
  }

  @Override
  public void readInBackticks(String text) {
    int first = commands.size();
    ShellCode inner = new ShellCode(text, commands, new ArrayList<>());
    new CommandReader(inner, nesting.block().inner(), in.depth).readAll();
    capture(first);
  }

  private void capture(int first) {
    captured.set(first - firstOwn, commands.size() - firstOwn);
  }

  /** To the end, or past a ")" that closes nothing here. */
  private void readList() {
    while (skipBlanks()) {
      if (skipLineEnd()) {
        nesting.endStatement();
      } else if (in.skip("&&")) {
        nesting.and();
        skipLines();
      } else if (in.skip("||")) {
        nesting.or();
        skipLines();
      } else if (in.skip("|&") || in.skip("|")) {
        readPipe();
      } else if (nesting.awaits("esac") && !in.skip(ENDS_BRANCH).isEmpty()) {
        nesting.enterOtherBranch();
        readPatterns();
      } else if (in.skip(";")) {
        nesting.endStatement();
      } else if (!in.isAt("&>") && in.skip("&")) {
        nesting.makeLatestASubshell();
        nesting.endStatement();
      } else if (in.isAtSum()) {
        add("((", List.of(in.sum()));
      } else if (in.skip("(")) {
        open(")");
        nesting.enterBranch();
      } else if (!in.skip(")")) {
        readCommand();
      } else if (nesting.awaits(")")) {
        close(")");
      } else {
        return;
      }
    }
  }

  private void readPipe() {
    capture(firstOfLatest);
    nesting.makeLatestASubshell();
    Command last = Iterables.getLast(commands, null);
    nesting.and();
    skipLines();
    feeder = last;
  }

  private void readCommand() {
    Command command = new Command(nesting.block().shared());
    command.feeder = feeder;
    feeder = null;
    int first = commands.size();
    while (skipBlanks()) {
      if (readRedirection(command)) {
        continue;
      }
      if (!in.isAtWord()) {
        break;
      }
      Word word = wordOrArray();
      if (!command.words.isEmpty()) {
        command.words.add(word);
      } else if (!word.assigns().isEmpty()) {
        command.assignments.add(word);
      } else if (readCompound(word.bare())) {
        return;
      } else {
        command.words.add(word);
      }
    }
    if (!command.words.isEmpty() || !command.assignments.isEmpty()) {
      firstOfLatest = first;
      nesting.endCommand(command.block());
    }
    commands.add(command);
  }

  /** False if that first word is neither a keyword nor the name of a new function. */
  private boolean readCompound(String first) {
    switch (first) {
      case "!", "coproc" -> {}
      case "time" -> in.skip(OPTION_OF_TIME);
      case "{" -> open("}");
      case "if" -> open("fi");
      case "while", "until" -> open("done");
      case "then", "do" -> nesting.enterBranch();
      case "elif", "else" -> nesting.enterOtherBranch();
      case "}", "fi", "done", "esac" -> close(first);
      case "for", "select" -> readLoop();
      case "case" -> readCase();
      case "[[" -> add("[[", wordsUpTo("]]"));
      case "function" -> {
        skipBlanks();
        nesting.define(in.word().text());
        in.skip(NO_PARAMETERS);
      }
      default -> {
        if (in.skip(NO_PARAMETERS).isEmpty()) {
          return false;
        }
        nesting.define(first);
      }
    }
    return true;
  }

  private void readLoop() {
    open("done");
    List<Word> words = new ArrayList<>();
    while (skipBlanks() && in.isAtWord() && (words.size() != 1 || in.isAt("in"))) {
      words.add(in.word());
    }
    add("for", words);
  }

  private void readCase() {
    open("esac");
    skipBlanks();
    add("case", List.of(in.word()));
    if (skipLines() && in.skip("in")) {
      readPatterns();
    }
  }

  private void readPatterns() {
    List<Word> patterns = new ArrayList<>();
    while (skipLines() && !in.skip(")")) {
      if (!in.isAtWord()) {
        in.at++;
        continue;
      }
      patterns.add(in.word());
      if (patterns.get(0).bare().equals("esac")) {
        close("esac");
        return;
      }
    }
    add("case", patterns);
    if (patterns.stream().noneMatch(pattern -> pattern.bare().equals("*"))) {
      nesting.enterBranch();
    }
  }

  /** Operators between them are passed over. */
  private List<Word> wordsUpTo(String last) {
    List<Word> words = new ArrayList<>();
    while (skipLines() && !in.skip(last)) {
      if (in.isAtWord()) {
        words.add(in.word());
      } else {
        in.at++;
        in.skip("#"); // In a regular expression.
      }
    }
    return words;
  }

  private Word wordOrArray() {
    Word word = in.word();
    if (!word.bare().endsWith("=") || !in.skip("(")) {
      return word;
    }
    List<Part> parts = new ArrayList<>(word.parts());
    for (Word element : wordsUpTo(")")) {
      parts.add(new Text(" ", Quoting.NONE));
      parts.addAll(element.parts());
    }
    return new Word(parts);
  }

  private boolean readRedirection(Command command) {
    if ("0123456789<>&".indexOf(code.text().charAt(in.at)) < 0) {
      return false;
    }
    String descriptor = in.skip(DESCRIPTOR);
    String operator = in.skip(REDIRECTION);
    if (operator.isEmpty()) {
      return false;
    }
    skipBlanks();
    Word target = in.word();
    if (operator.equals("<<") || operator.equals("<<-")) {
      documents.add(new Document(command, target, operator.endsWith("-")));
    } else {
      String other = descriptor.equals("0") || descriptor.equals("1") ? "" : descriptor;
      command.redirections.add(new Redirection(other + operator, target));
    }
    return true;
  }

  private void readDocument(Document document) {
    String last = document.last().text();
    int start = in.at;
    int stop = in.end;
    while (in.hasMore() && stop == in.end) {
      int lineStart = in.at;
      while (document.isIndented() && in.isAt("\t")) {
        in.at++;
      }
      stop = in.skip(REST_OF_LINE).equals(last) ? lineStart : stop;
      in.skip("\n");
    }
    int after = in.at;
    in.at = start;
    Word lines = in.document(stop, document.last().bare().isEmpty());
    document.command().redirections.add(new Redirection("<<", lines));
    in.at = after;
  }

  /** Skips a comment too. Whether there is more. */
  private boolean skipBlanks() {
    while (in.isAt(" ") || in.isAt("\t") || in.isAt("\\\n")) {
      in.at += in.isAt("\\") ? 2 : 1;
    }
    if (in.isAt("#")) {
      int start = in.at;
      in.skip(REST_OF_LINE);
      code.comments().add(new ShellCode.Comment(start, in.at));
    }
    return in.hasMore();
  }

  private boolean skipLineEnd() {
    if (!in.skip("\n")) {
      return false;
    }
    List<Document> due = documents;
    documents = new ArrayList<>();
    due.forEach(this::readDocument);
    return true;
  }

  /** Whether there is more. */
  private boolean skipLines() {
    do {
      skipBlanks();
    } while (skipLineEnd());
    return in.hasMore();
  }

  private void open(String closer) {
    nesting.open(closer, commands.size());
  }

  private void close(String closer) {
    if (nesting.awaits(closer)) {
      firstOfLatest = nesting.close(closer);
    }
  }

  private void add(String keyword, List<Word> words) {
    Command command = new Command(nesting.block());
    command.words.add(new Word(List.of(new Text(keyword, Quoting.NONE))));
    command.words.addAll(words);
    commands.add(command);
  }
}
