package squall.rig.bench;

import squall.api.CheckpointRequest;
import squall.api.CompleteRequest;
import squall.api.LeaseRef;
import squall.api.Report;

/**
 * A leased job at one of its steps. Steps from 1 to the number of checkpoints save one each, and
 * the last reports the result.
 */
record HeldJob(String id, long serial, Submission submission, int step) {
  /** No lease is lost in a benchmark, so every job ends in its first. */
  static final int EPOCH = 1;

  HeldJob next() {
    return new HeldJob(id, serial, submission, step + 1);
  }

  LeaseRef lease() {
    return LeaseRef.newBuilder().setJobId(id).setEpoch(EPOCH).build();
  }

  Report checkpoint(long reportId, Contents contents) {
    var checkpoint = CheckpointRequest.newBuilder().setId(id).setEpoch(EPOCH).setSequence(step);
    checkpoint.setData(contents.checkpoint(serial, step));
    return Report.newBuilder().setId(reportId).setCheckpoint(checkpoint).build();
  }

  Report result(long reportId, Contents contents) {
    var result = CompleteRequest.newBuilder().setId(id).setEpoch(EPOCH);
    result.setOutputBytes(contents.result(serial));
    return Report.newBuilder().setId(reportId).setComplete(result).build();
  }
}
