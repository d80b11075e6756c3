package squall.replication;

/**
 * A blank server that asks for a vacancy.
 *
 * @param key the hash of its public key
 * @param proof the same in a repeat, and known to nobody else
 * @param roomBytes its free disk above its reserve, or 0 if it has not said
 */
public record Applicant(Server server, String key, String proof, long roomBytes) {}
