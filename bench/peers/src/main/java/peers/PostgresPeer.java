package peers;

import java.sql.Array;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import org.postgresql.PGConnection;

/**
 * Each queue has its own tables, and is claimed with FOR UPDATE SKIP LOCKED. Checkpoints and
 * completions are fenced by the epoch. Every step is one statement and one quorum commit for up to
 * BATCH jobs.
 */
final class PostgresPeer implements Peer {
  private final PostgresSchema schema = PostgresSchema.named(System.getenv("SCHEMA"));
  private final Run run;
  private final int batch = Run.setting("BATCH");

  PostgresPeer(Run run) {
    this.run = run;
  }

  @Override
  public void start() throws Exception {
    try (Connection db = connect();
        Statement statement = db.createStatement()) {
      for (int q = 0; q < run.queues; q++) {
        statement.execute(sql(schema.tables(), q));
      }
    }
    for (int q = 0; q < run.queues; q++) {
      int queue = q;
      for (int i = 0; i < Run.setting("SUBMITTERS"); i++) {
        run.spawn(() -> submit(queue));
      }
      for (int i = 0; i < Run.setting("WORKERS"); i++) {
        run.spawn(() -> work(queue));
      }
    }
  }

  private void submit(int queue) throws Exception {
    Connection db = connect(); // stays open so that its backend's CPU time stays visible
    PreparedStatement insert = db.prepareStatement(sql(schema.submit(), queue));
    long[] ids = new long[batch];
    for (long first; (first = run.reserve(queue, batch)) >= 0; ) {
      for (int i = 0; i < batch; i++) {
        ids[i] = first + i;
      }
      insert.setArray(1, array(db, "int8", ids));
      insert.setArray(2, blobs(db, batch, Run.JOB_BYTES));
      long sent = System.nanoTime();
      insert.executeUpdate();
      run.onSubmitted(queue, first, batch, sent);
    }
  }

  private record Lease(long id, int epoch) {}

  private void work(int queue) throws Exception {
    Connection db = connect();
    PreparedStatement claim = db.prepareStatement(sql(schema.claim(), queue));
    PreparedStatement checkpoint = db.prepareStatement(sql(schema.checkpoint(), queue));
    PreparedStatement complete = db.prepareStatement(sql(schema.complete(), queue));
    claim.setInt(1, batch);
    while (true) {
      List<Lease> leases = new ArrayList<>();
      try (ResultSet rows = claim.executeQuery()) {
        while (rows.next()) leases.add(new Lease(rows.getLong(1), rows.getInt(2)));
      }
      if (leases.isEmpty()) {
        Thread.sleep(5);
        continue;
      }
      for (int i = 0; i < run.checkpoints; i++) {
        write(db, checkpoint, leases, Run.CHECKPOINT_BYTES);
      }
      write(db, complete, leases, Run.RESULT_BYTES);
      for (Lease lease : leases) {
        run.onCompleted(queue, lease.id);
      }
    }
  }

  private void write(Connection db, PreparedStatement update, List<Lease> leases, int size)
      throws SQLException {
    update.setArray(1, array(db, "int8", leases.stream().mapToLong(Lease::id).toArray()));
    update.setArray(2, array(db, "int4", leases.stream().mapToInt(Lease::epoch).toArray()));
    update.setArray(3, blobs(db, leases.size(), size));
    if (update.executeUpdate() != leases.size()) {
      run.onError("a write was fenced off");
    }
  }

  @Override
  public Audit audit() throws SQLException {
    long unfinished = 0;
    long results = 0;
    long checkpoints = 0;
    try (Connection db = connect();
        Statement statement = db.createStatement()) {
      statement.execute("SET enable_seqscan = on");
      for (int q = 0; q < run.queues; q++) {
        ResultSet row =
            statement.executeQuery(
                sql(
                    "SELECT count(*) FILTER (WHERE state < 2), count(result), sum(checkpoints) FROM"
                        + " $jobs",
                    q));
        row.next();
        unfinished += row.getLong(1);
        results += row.getLong(2);
        checkpoints += row.getLong(3);
      }
    }
    return new Audit(unfinished, results, checkpoints);
  }

  private static Array blobs(Connection db, int count, int size) throws SQLException {
    byte[][] blobs = new byte[count][];
    for (int i = 0; i < count; i++) {
      blobs[i] = Run.randomBytes(size);
    }
    return array(db, "bytea", blobs);
  }

  private static Array array(Connection db, String type, Object elements) throws SQLException {
    return db.unwrap(PGConnection.class).createArrayOf(type, elements);
  }

  private static String sql(String template, int queue) {
    return template.replace("$jobs", "jobs" + queue).replace("$fill", "" + Run.setting("FILL"));
  }

  private Connection connect() throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://127.0.0.1:" + run.basePort + "/postgres?user=peers");
  }
}
