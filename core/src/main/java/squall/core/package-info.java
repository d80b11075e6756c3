/**
 * One partition's rules, as a pure function of its log. Other modules use {@link
 * squall.core.Partition}, and the values in {@code model}. One replica loop owns each partition,
 * and nothing here has a clock, a thread or I/O.
 */
package squall.core;
