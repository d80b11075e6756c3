package squall.core.state.files;

import com.google.common.collect.ImmutableSortedSet;
import java.util.List;
import squall.core.proto.EarlierRead;

/**
 * The stores, other than the current one, from which a batch's jobs have been found to read. They
 * are part of those jobs' shape, so a machine that cannot reach one takes the work behind them. A
 * job's settings cannot tell: another job's output, or a checkpoint, lies wherever it was written.
 * The lists are sorted, and only grow. See journal/earlier-stores.md.
 */
public record EarlierStores(List<String> ofInputs, List<String> ofCheckpoints) {
  static final EarlierStores NONE = new EarlierStores(List.of(), List.of());

  public static EarlierStores of(List<String> ofInputs, List<String> ofCheckpoints) {
    return ofInputs.isEmpty() && ofCheckpoints.isEmpty()
        ? NONE
        : new EarlierStores(List.copyOf(ofInputs), List.copyOf(ofCheckpoints));
  }

  public EarlierStores with(EarlierRead read) {
    List<String> store = List.of(read.getStore());
    return read.getCheckpoint()
        ? new EarlierStores(ofInputs, union(ofCheckpoints, store))
        : new EarlierStores(union(ofInputs, store), ofCheckpoints);
  }

  /** For the batch's jobs that have, or lack, a checkpoint in a store. */
  public List<String> neededBy(boolean storedCheckpoint) {
    return storedCheckpoint && !ofCheckpoints.isEmpty() ? union(ofInputs, ofCheckpoints) : ofInputs;
  }

  private static List<String> union(List<String> some, List<String> others) {
    return ImmutableSortedSet.<String>naturalOrder().addAll(some).addAll(others).build().asList();
  }
}
