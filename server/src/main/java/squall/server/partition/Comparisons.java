package squall.server.partition;

import squall.core.state.StateHashes.Comparison;

/** Hears how one server's replicas compare with their leaders'. It is called on their loops. */
public interface Comparisons {
  /** The name of this server. */
  String server();

  void compared(int partition, Comparison comparison);
}
