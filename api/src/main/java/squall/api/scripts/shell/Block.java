package squall.api.scripts.shell;

import org.jspecify.annotations.Nullable;

/** A branch, a loop's body, a function or a subshell. */
public final class Block {
  private final @Nullable Block outer;
  private final String function;
  boolean isShared;

  Block(@Nullable Block outer, String function) {
    this.outer = outer;
    this.function = function;
  }

  /** The function that it is part of, or empty. */
  public String function() {
    return function;
  }

  /** Whether its script or function may end without it. */
  public boolean isOptional() {
    Block block = this;
    while (block.isShared && block.outer != null) {
      block = block.outer;
    }
    return block.outer != null;
  }

  /** For one command, simple or compound, until a pipe or "&" after it makes it a subshell. */
  Block shared() {
    Block own = inner();
    own.isShared = true;
    return own;
  }

  Block inner() {
    return new Block(this, function);
  }

  Block otherwise() {
    return new Block(outer, function);
  }
}
