/**
 * What a partition knows, and how that is stored. Only this package writes a field. Commands change
 * it through the parts of {@link squall.core.state.State}, and queries see it through {@link
 * squall.core.state.PartitionView}.
 */
package squall.core.state;
