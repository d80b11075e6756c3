package squall.rig.fill;

import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;

/** What a cluster should hold: totals, and an even sample of all its jobs. Thread-safe. */
final class Stock {
  private static final int FORMAT = 1;

  /** Their blocks far outweigh the servers' caches. */
  private static final int SAMPLE_JOBS = 200_000;

  /** One job, and the ID that it was given. */
  record Known(long serial, String id) {}

  private record Saved(
      int format, long submissions, long ended, long textBytes, List<Known> sample) {}

  private final List<Known> sample = new ArrayList<>();
  private long submissions;
  private long ended;
  private long textBytes;

  static Stock read(Path file) throws IOException {
    Saved saved = new ObjectMapper().readValue(Files.readAllBytes(file), Saved.class);
    if (saved.format() != FORMAT) {
      throw new IOException(
          "%s has format %d, but this version reads %d.".formatted(file, saved.format(), FORMAT));
    }
    Stock stock = new Stock();
    stock.submissions = saved.submissions();
    stock.ended = saved.ended();
    stock.textBytes = saved.textBytes();
    stock.sample.addAll(saved.sample());
    return stock;
  }

  synchronized void write(Path file) throws IOException {
    Saved saved = new Saved(FORMAT, submissions, ended, textBytes, sample);
    Files.write(file, new ObjectMapper().writeValueAsBytes(saved));
  }

  synchronized void onSubmitted(long number, List<String> ids, int commandBytes) {
    textBytes += commandBytes;
    int job = ThreadLocalRandom.current().nextInt(ids.size());
    Known known = new Known(number * Texts.JOBS_IN_SUBMISSION + job, ids.get(job));
    long place = ThreadLocalRandom.current().nextLong(++submissions);
    if (sample.size() < SAMPLE_JOBS) {
      sample.add(known);
    } else if (place < SAMPLE_JOBS) {
      sample.set((int) place, known);
    }
  }

  synchronized void onEnded(int jobs, long outputBytes) {
    ended += jobs;
    textBytes += outputBytes;
  }

  /** There must have been a submission. */
  synchronized Known anyJob() {
    return sample.get(ThreadLocalRandom.current().nextInt(sample.size()));
  }

  synchronized long submissions() {
    return submissions;
  }

  synchronized long records() {
    return submissions * Texts.JOBS_IN_SUBMISSION;
  }

  synchronized long ended() {
    return ended;
  }

  synchronized long waiting() {
    return records() - ended;
  }

  /** Of commands and outputs, as they were sent. */
  synchronized long textBytes() {
    return textBytes;
  }
}
