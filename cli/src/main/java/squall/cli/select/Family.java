package squall.cli.select;

import com.google.common.collect.Iterators;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.StringJoiner;
import org.roaringbitmap.RoaringBitmap;
import squall.api.Counts;
import squall.api.Ids;
import squall.api.Job;
import squall.api.ListJobsRequest;
import squall.api.Selector;
import squall.api.Sweep;
import squall.cli.CliException;
import squall.client.JobStates;
import squall.client.SquallClient;
import squall.core.IndexRanges;

/**
 * A sweep with its reruns, and theirs, folded into one: at each index the newest job stands for all
 * before it. Filters apply to the jobs that stand.
 */
public final class Family {
  /** Keeps each count's request well under the limit on its size. */
  private static final int RANGES_IN_CALL = 100_000;

  private static final int PAGE_JOBS = 20_000;

  /** A sweep, and the selected indexes that no newer member has. */
  private record Member(String id, RoaringBitmap standing) {}

  private final SquallClient client;
  private final Selector selector;
  private final List<Member> members = new ArrayList<>();

  public Family(SquallClient client, Selector selector) {
    this.client = client;
    this.selector = selector;
    RoaringBitmap open =
        selector.getIndexes().isEmpty()
            ? RoaringBitmap.bitmapOfRange(0, Integer.MAX_VALUE + 1L)
            : IndexRanges.parse(selector.getIndexes());
    for (Sweep sweep : sweeps(client, selector.getId()).reversed()) {
      // The original may hold millions. It gets whatever is left, and need not be listed.
      RoaringBitmap standing =
          sweep.getId().equals(selector.getId())
              ? open
              : RoaringBitmap.and(open, indexesOf(sweep.getId()));
      members.add(new Member(sweep.getId(), standing));
      open = RoaringBitmap.andNot(open, standing);
    }
  }

  /** A sweep and all that descend from it, each after its parent, and otherwise oldest first. */
  public static List<Sweep> sweeps(SquallClient client, String id) {
    if (!Ids.isSweep(id)) {
      throw CliException.usage("Only a sweep has reruns. Give a sweep's ID.");
    }
    List<Sweep> ordered = new ArrayList<>();
    List<Sweep> frontier = new ArrayList<>(List.of(client.sweep(id)));
    while (!frontier.isEmpty()) {
      frontier.sort(Comparator.comparingLong(Sweep::getSubmittedMs));
      Sweep oldest = frontier.removeFirst();
      ordered.add(oldest);
      oldest.getRerunsList().forEach(rerun -> frontier.add(client.sweep(rerun)));
    }
    return ordered;
  }

  private RoaringBitmap indexesOf(String sweep) {
    RoaringBitmap indexes = new RoaringBitmap();
    ListJobsRequest.Builder request = ListJobsRequest.newBuilder().setSelector(Selectors.of(sweep));
    for (Job job : client.list(request.setBrief(true).setPageSize(PAGE_JOBS).build())) {
      indexes.add(job.getIndex());
    }
    return indexes;
  }

  /** The jobs that stand, in the order of their indexes. */
  public Iterator<Job> jobs() {
    List<Iterator<Job>> streams = new ArrayList<>();
    for (Member member : members) {
      Iterator<Job> all = client.list(selector.toBuilder().setId(member.id()).build()).iterator();
      streams.add(Iterators.filter(all, job -> member.standing().contains(job.getIndex())));
    }
    return Iterators.mergeSorted(streams, Comparator.comparingInt(Job::getIndex));
  }

  public Counts counts() {
    if (members.size() == 1) {
      return Selectors.count(client, selector);
    }
    Counts sum = Counts.getDefaultInstance();
    for (Member member : members) {
      for (String indexes : asRanges(member.standing())) {
        Selector part = selector.toBuilder().setId(member.id()).setIndexes(indexes).build();
        sum = JobStates.sum(sum, Selectors.count(client, part));
      }
    }
    return sum;
  }

  private static List<String> asRanges(RoaringBitmap indexes) {
    List<String> texts = new ArrayList<>();
    long first = indexes.nextValue(0);
    while (first >= 0) {
      StringJoiner text = new StringJoiner(",");
      for (int ranges = 0; first >= 0 && ranges < RANGES_IN_CALL; ranges++) {
        // Roaring's ints are unsigned, so one past the largest index is still a valid position.
        long end = Integer.toUnsignedLong((int) indexes.nextAbsentValue((int) first));
        text.add(end - first == 1 ? Long.toString(first) : first + "-" + (end - 1));
        first = indexes.nextValue((int) end);
      }
      texts.add(text.toString());
    }
    return texts;
  }
}
