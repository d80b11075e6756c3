package squall.rig.check;

/**
 * A broken promise.
 *
 * @param promise from 1 to 5, as docs/guarantees.md numbers them
 * @param jobId empty where no one job can be named
 */
public record Violation(int promise, String jobId, String detail) {}
