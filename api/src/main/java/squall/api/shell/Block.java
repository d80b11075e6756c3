package squall.api.shell;

import org.jspecify.annotations.Nullable;

/**
 * A branch, a loop's body, a function or a subshell. What a command sets surely holds only for the
 * later commands of its own block, and of the blocks inside that.
 */
public final class Block {
  private final @Nullable Block outer;
  private final @Nullable Block alternative;
  private final String function;
  boolean isShared;

  Block(@Nullable Block outer, @Nullable Block alternative, String function) {
    this.outer = outer;
    this.alternative = alternative;
    this.function = function;
  }

  /** Null for a whole script, and for a whole function. */
  public @Nullable Block outer() {
    return outer;
  }

  /** For an "else", the earlier block that runs whenever this one does not. */
  public @Nullable Block alternative() {
    return alternative;
  }

  /** The function that it is part of, or empty. */
  public String function() {
    return function;
  }

  /** Whether what it sets holds in the outer one too, as for a command that is in no pipe. */
  public boolean isShared() {
    return isShared;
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
    return new Block(this, null, function);
  }

  Block otherwise() {
    return new Block(outer, this, function);
  }
}
