package squall.cli.select;

import com.google.common.collect.Iterables;
import squall.api.Counts;
import squall.api.FailuresReply;
import squall.api.FailuresRequest;
import squall.api.GetSweepRequest;
import squall.api.Job;
import squall.api.JobsGrpc;
import squall.api.Selector;
import squall.api.Sweep;
import squall.client.ListedJob;
import squall.client.SquallClient;

/** Where a command reads about jobs: a cluster, or an export of one. */
public interface JobSource {
  Job job(String id);

  /** With what its worker measures just now, if one can be asked. */
  default Job liveJob(String id) {
    return job(id);
  }

  Sweep sweep(GetSweepRequest request);

  Counts count(Selector selector);

  Iterable<Job> list(Selector selector);

  FailuresReply failures(FailuresRequest request);

  default Iterable<ListedJob> download(Selector selector) {
    return Iterables.transform(list(selector), ListedJob::of);
  }

  default Sweep sweep(String id) {
    return sweep(GetSweepRequest.newBuilder().setId(id).build());
  }

  /** Refuses an empty selection. */
  default Counts countSome(Selector selector) {
    return Selectors.ofSome(count(selector), selector);
  }

  /** A running cluster. */
  record Live(SquallClient client) implements JobSource {
    @Override
    public Job job(String id) {
      return client.job(id);
    }

    @Override
    public Job liveJob(String id) {
      return client.liveJob(id);
    }

    @Override
    public Sweep sweep(GetSweepRequest request) {
      return client.call(JobsGrpc.getGetSweepMethod(), request);
    }

    @Override
    public Counts count(Selector selector) {
      if (selector.getWithReruns() && Selectors.isByState(selector)) {
        // After a loss the servers refuse a count that would pass, which one by state never does.
        var _ = Selectors.count(client, Selectors.inAnyState(selector));
      }
      return Selectors.count(client, selector);
    }

    @Override
    public Iterable<Job> list(Selector selector) {
      return Iterables.transform(download(selector), ListedJob::parse);
    }

    @Override
    public Iterable<ListedJob> download(Selector selector) {
      return client.download(selector);
    }

    @Override
    public FailuresReply failures(FailuresRequest request) {
      return client.call(JobsGrpc.getFailuresMethod(), request);
    }
  }
}
