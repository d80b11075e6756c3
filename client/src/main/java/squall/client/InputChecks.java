package squall.client;

import com.google.common.collect.Lists;
import com.google.common.collect.Streams;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import squall.api.Axis;
import squall.api.Files;
import squall.api.JobSpec;
import squall.api.NamedScripts;
import squall.api.Row;
import squall.api.SubmitSweepRequest;
import squall.client.files.OpenInputs;

/** What only a submitter can tell of uploaded inputs, since the servers do not read them. */
record InputChecks(SquallClient client, OpenInputs open) {
  /** Throws IllegalArgumentException for a faulty script, unless the key can make no more jobs. */
  void check(String key, JobSpec job, Files shipped) {
    if (open.includeAny(job.getInputsList())) {
      var scripts = open.scripts(job.getInputsList(), shipped);
      unlessUsed(key, () -> scripts.check(job, "", null, List.of()));
    }
  }

  /** The same for a sweep. With an array, any index is taken to be among its own. */
  void check(SubmitSweepRequest sweep, @Nullable Rows rows) {
    JobSpec job = sweep.getJob();
    if (!open.includeAny(job.getInputsList())) {
      return;
    }
    List<String> columns =
        rows != null ? rows.columns() : Lists.transform(sweep.getProductList(), Axis::getName);
    Iterable<NamedScripts.Row> jobs =
        () ->
            Streams.mapWithIndex(
                    values(sweep, rows), (row, i) -> NamedScripts.Row.of((int) i + 1, columns, row))
                .iterator();
    var scripts = open.scripts(job.getInputsList(), sweep.getFiles());
    String indexes = sweep.getIndexes();
    unlessUsed(
        sweep.getKey(),
        () ->
            scripts.check(
                job,
                indexes,
                indexes.isEmpty() ? columns : null,
                indexes.isEmpty() ? jobs : List.of()));
  }

  private static Stream<List<String>> values(SubmitSweepRequest sweep, @Nullable Rows rows) {
    return rows != null
        ? Streams.stream(rows.all()).map(Row::getValuesList)
        : Lists.cartesianProduct(Lists.transform(sweep.getProductList(), Axis::getValuesList))
            .stream();
  }

  private void unlessUsed(String key, Runnable check) {
    try {
      check.run();
    } catch (IllegalArgumentException refusal) {
      if (key.isEmpty() || !Keys.isUsed(client, key)) {
        throw refusal;
      }
    }
  }
}
