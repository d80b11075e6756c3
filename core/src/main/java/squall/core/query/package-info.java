/**
 * Answers reads in short steps, and describes jobs. It is handed only a {@link
 * squall.core.state.PartitionView}, so it can change nothing.
 */
package squall.core.query;
