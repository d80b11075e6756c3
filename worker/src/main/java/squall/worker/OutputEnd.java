package squall.worker;

/**
 * The end of an output.
 *
 * @param offset how many bytes came before it
 */
public record OutputEnd(String text, long offset) {}
