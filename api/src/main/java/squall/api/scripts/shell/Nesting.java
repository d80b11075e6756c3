package squall.api.scripts.shell;

import java.util.ArrayDeque;
import java.util.Deque;

/** Tells the {@link Block} of each command, from the keywords and operators before it. */
final class Nesting {
  /** A compound command, and what to go back to after it. */
  private record Open(String closer, Block list, Block block, Block own, int firstCommand) {}

  private final Deque<Open> open = new ArrayDeque<>();
  private int subshells;
  private String nextFunction = "";

  /** Where the next statement starts. */
  private Block list;

  private Block block;
  private Block ofLatest;

  Nesting(Block start) {
    list = start;
    block = start;
    ofLatest = start.inner();
  }

  Block block() {
    return block;
  }

  void endCommand(Block own) {
    ofLatest = own;
  }

  void makeLatestASubshell() {
    ofLatest.isShared = false;
  }

  void endStatement() {
    block = list;
  }

  void and() {
    block = block.inner();
  }

  void or() {
    block = list.inner();
  }

  void enterBranch() {
    list = block.inner();
    block = list;
  }

  void enterOtherBranch() {
    list = list.otherwise();
    block = list;
  }

  /** The next compound command is its body. */
  void define(String function) {
    nextFunction = function;
  }

  void open(String closer, int firstCommand) {
    Block own = nextFunction.isEmpty() ? block.shared() : new Block(null, nextFunction);
    open.push(new Open(closer, list, block, own, firstCommand));
    subshells += closer.equals(")") ? 1 : 0;
    block = own;
    list = block;
    nextFunction = "";
  }

  boolean awaits(String closer) {
    return closer.equals(")")
        ? subshells > 0
        : !open.isEmpty() && open.element().closer().equals(closer);
  }

  /** It must be awaited. Gives the number of the first command in what it closes. */
  int close(String closer) {
    Open closed = open.pop();
    while (!closed.closer().equals(closer)) {
      closed = open.pop();
    }
    subshells -= closer.equals(")") ? 1 : 0;
    list = closed.list();
    block = closed.block();
    ofLatest = closed.own();
    return closed.firstCommand();
  }
}
