package peers;

/**
 * One way to lay out a queue, and the statements for it. {@code $jobs} stands for the queue's name
 * and {@code $fill} for the fill factor. States: 0 queued, 1 running, 2 done.
 *
 * @param submit takes IDs and payloads
 * @param claim takes a limit, and gives each job's ID, epoch, payload and last checkpoint
 * @param checkpoint takes IDs, epochs and bytes, as does {@code complete}
 */
record PostgresSchema(
    String tables, String submit, String claim, String checkpoint, String complete) {
  // The partial index serves claims, and would serve a sweep for expired leases.
  private static final String JOBS =
      """
      CREATE TABLE $jobs (id bigint PRIMARY KEY, lease_until timestamptz, epoch int NOT NULL DEFAULT 0,
        state smallint NOT NULL DEFAULT 0, checkpoints smallint NOT NULL DEFAULT 0, %s result bytea)
        WITH (fillfactor = $fill);
      CREATE INDEX ON $jobs (state, id) WHERE state < 2;
      """;
  private static final String LEASE =
      """
      UPDATE $jobs j SET state = 1, epoch = epoch + 1, lease_until = now() + interval '60 s'
      WHERE ctid = ANY (ARRAY(SELECT ctid FROM $jobs WHERE state = 0 ORDER BY id LIMIT ? FOR UPDATE SKIP LOCKED))
      """;
  private static final String RENEW =
      "UPDATE $jobs j SET checkpoints = checkpoints + 1, lease_until = now() + interval '60 s'";
  private static final String END =
      "UPDATE $jobs j SET state = 2, result = w.data, lease_until = NULL";
  private static final String FENCED =
      """
       FROM unnest(?::bigint[], ?::int[], ?::bytea[]) AS w (id, epoch, data)
      WHERE j.id = w.id AND j.epoch = w.epoch AND j.lease_until IS NOT NULL
      """;

  /** All of a job in one row, which every step copies. */
  private static final PostgresSchema PLAIN =
      new PostgresSchema(
          JOBS.formatted("payload bytea NOT NULL, checkpoint bytea,"),
          "INSERT INTO $jobs (id, payload) SELECT * FROM unnest(?::bigint[], ?::bytea[])",
          LEASE + "RETURNING id, epoch, payload, checkpoint",
          RENEW + ", checkpoint = w.data" + FENCED,
          END + ", checkpoint = NULL" + FENCED);

  /**
   * Payloads and checkpoints are written once, to tables of their own. Only a narrow row changes.
   */
  private static final PostgresSchema SPLIT =
      new PostgresSchema(
          JOBS.formatted("")
              + """
              CREATE TABLE $jobs_payloads (id bigint PRIMARY KEY, payload bytea NOT NULL);
              CREATE TABLE $jobs_checkpoints (id bigint, number smallint, checkpoint bytea NOT NULL,
                PRIMARY KEY (id, number));
              """,
          """
          WITH added AS (INSERT INTO $jobs_payloads SELECT * FROM unnest(?::bigint[], ?::bytea[]) RETURNING id)
          INSERT INTO $jobs (id) SELECT id FROM added
          """,
          LEASE
              + """
              RETURNING id, epoch, (SELECT payload FROM $jobs_payloads p WHERE p.id = j.id),
                CASE WHEN checkpoints > 0 THEN
                  (SELECT checkpoint FROM $jobs_checkpoints c WHERE c.id = j.id AND c.number = j.checkpoints) END
              """,
          "WITH saved AS ("
              + RENEW
              + FENCED
              + "RETURNING j.id, j.checkpoints, w.data) INSERT INTO $jobs_checkpoints TABLE saved",
          END + FENCED);

  static PostgresSchema named(String name) {
    return switch (name) {
      case "plain" -> PLAIN;
      case "split" -> SPLIT;
      default -> throw new IllegalArgumentException("SCHEMA is " + name + ", not plain or split");
    };
  }
}
