package squall.server;

/**
 * What a server's front must be told.
 *
 * @param leaseMs how long a lease lasts from its grant or renewal
 * @param backlogLimit unfinished jobs above which submissions are refused; 0 for no limit
 * @param bufferBytes memory for calls that wait for a partition, all kinds together
 */
public record FrontConfig(int leaseMs, long backlogLimit, long bufferBytes) {}
