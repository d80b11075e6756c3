package squall.rig.check;

import static squall.api.JobState.JOB_STATE_CANCELLED;
import static squall.api.JobState.JOB_STATE_FAILED;
import static squall.api.JobState.JOB_STATE_SUCCEEDED;

import java.util.HashSet;
import java.util.Locale;
import java.util.Set;
import squall.api.JobState;
import squall.rig.history.Ending;
import squall.rig.history.Event;
import squall.rig.history.Granted;
import squall.rig.history.Mark;
import squall.rig.history.Read;
import squall.rig.trace.Trace;

/**
 * Checks each thing seen of a job against all else that is known of it. Every rule needs two
 * records that contradict each other, so a record that is late or missing never makes a violation.
 */
final class JobRules {
  private record Unsigned(String job, int epoch, int digest) {}

  private final long skewMs;
  private final Violations violations;
  private final Findings findings;
  private final Holders holders;
  private final Orphans orphans;
  private final Backlog backlog;
  private final CheckpointRules checkpoints;
  private final Set<Unsigned> unsignedSent = new HashSet<>();
  private final Set<Unsigned> unsignedSeen = new HashSet<>();

  JobRules(
      long skewMs,
      Violations violations,
      Findings findings,
      Holders holders,
      Orphans orphans,
      Backlog backlog) {
    this.skewMs = skewMs;
    this.violations = violations;
    this.findings = findings;
    this.holders = holders;
    this.orphans = orphans;
    this.backlog = backlog;
    checkpoints = new CheckpointRules(violations);
  }

  void accepted(JobHistory job, int source, long token, long atMs) {
    if (job.accepted) {
      violations.add(Promise.SAVED, job.id, "Two different jobs were given this ID.");
      return;
    }
    requireSameCommand(job, job.granted, token);
    job.accepted = true;
    job.source = source;
    job.token = token;
    job.acceptedMs = (int) atMs;
    if (job.ended()) {
      findings.ended(source, job.stageMs, job.end != JOB_STATE_CANCELLED);
    } else if (!job.granted) {
      backlog.add(atMs);
    }
  }

  void granted(JobHistory job, Event event) {
    Granted grant = event.getGranted();
    boolean packedAway = job.granted && job.attempts == null && event.getEpoch() <= job.epoch;
    Attempt attempt = job.attempt(event.getEpoch());
    if (packedAway || attempt.machine != Attempt.UNKNOWN) {
      violations.add(Promise.ONE_RESULT, job.id, "Epoch " + attempt.epoch + " was granted twice.");
      return;
    }
    requireSameCommand(job, job.accepted, grant.getToken());
    boolean waited = job.accepted && !job.granted && !job.ended();
    if (!job.granted) {
      firstGrant(job, grant, event.getAtMs());
    }
    reached(job, Stage.running(attempt.epoch), event);
    attempt.machine = event.getMachine();
    attempt.queue = grant.getQueue();
    attempt.startedMs = (int) event.getAtMs();
    attempt.slots = grant.getSlots();
    attempt.runMs = grant.getRunMs();
    attempt.restartMs = grant.getRestartMs();
    attempt.extraTime = grant.getExtraTime();
    attempt.records = grant.getRecords();
    checkpoints.resumed(attempt, grant.getResume());
    holders.start(attempt);
    if (waited) {
      backlog.remove();
    }
  }

  void saved(JobHistory job, Event event) {
    requireHolder(job, event, "A checkpoint");
    Attempt attempt = job.attempt(event.getEpoch());
    long workSinceLastMs =
        (long) event.getSaved().getWorkMs() - Math.max(attempt.savedWorkMs, attempt.resumedWorkMs);
    checkpoints.saved(attempt, event.getSaved());
    if (attempt.runsFreely()) {
      long madeMs = attempt.reachedMs(event.getSaved().getWorkMs());
      findings.saved(job.source, event.getAtMs(), event.getAtMs() - madeMs, workSinceLastMs);
      traceSave(event, madeMs, workSinceLastMs);
    }
    reached(job, Stage.running(event.getEpoch()), event);
  }

  /** Notes the saves of one machine in 500, and all that come a minute's work after the last. */
  private static void traceSave(Event save, long madeMs, long workSinceLastMs) {
    if (save.getMachine() % 500 == 0 || workSinceLastMs > 60_000) {
      Trace.note(
          save.getAtMs(),
          "saved",
          save.getMachine(),
          save.getJob(),
          save.getEpoch(),
          madeMs,
          save.getSentMs(),
          workSinceLastMs);
    }
  }

  void finished(JobHistory job, Event event) {
    Ending result = event.getFinished();
    JobState end = result.getFailed() ? JOB_STATE_FAILED : JOB_STATE_SUCCEEDED;
    // The winner may repeat itself, and a reader may have seen its result first.
    if (job.end != end || job.endEpoch != event.getEpoch()) {
      requireHolder(job, event, "A result");
    }
    job.signedResult |= result.getSigned();
    end(job, end, event, Promise.ONE_RESULT);
    Attempt attempt = job.attempt(event.getEpoch());
    if (attempt.runsFreely()) {
      long doneMs = attempt.reachedMs(attempt.runMs);
      findings.finished(job.source, event.getAtMs(), event.getAtMs() - doneMs);
    }
    holders.stop(attempt, Holders.Stop.FINISHED, event.getSentMs());
  }

  void sendingUnsigned(Event event) {
    unsignedSent.add(
        new Unsigned(event.getJob(), event.getEpoch(), event.getUnsigned().getDigest()));
  }

  void sendingWithheld(Event event) {
    checkpoints.withheld(event.getJob(), event.getWithheld());
  }

  void released(JobHistory job, Event event) {
    requireHolder(job, event, "A release");
    reached(job, Stage.queued(event.getEpoch()), event);
    // The job had stopped by the time that the release was sent.
    Holders.Stop why =
        event.getMark() == Mark.MARK_MOVED ? Holders.Stop.MOVED : Holders.Stop.RELEASED;
    holders.stop(job.attempt(event.getEpoch()), why, event.getSentMs());
  }

  void leaseOver(JobHistory job, Event event, Holders.Stop why) {
    reached(job, Stage.queued(event.getEpoch()), event);
    holders.stop(job.attempt(event.getEpoch()), why, event.getAtMs());
  }

  void read(JobHistory job, Event event) {
    Read read = event.getRead();
    int stage =
        switch (read.getState()) {
          case JOB_STATE_QUEUED -> Stage.queued(event.getEpoch());
          case JOB_STATE_RUNNING -> Stage.running(event.getEpoch());
          case JOB_STATE_SUCCEEDED, JOB_STATE_FAILED, JOB_STATE_CANCELLED -> Stage.ENDED;
          case JOB_STATE_UNSPECIFIED, UNRECOGNIZED -> Attempt.UNKNOWN;
        };
    if (stage == Attempt.UNKNOWN) {
      violations.add(Promise.SAVED, job.id, "It was acknowledged, but a read did not find it.");
    } else if (stage == Stage.ENDED) {
      checkResult(job, event);
      end(job, read.getState(), event, Promise.FORWARD_ONLY);
    } else {
      boolean ownCancel = read.getOwn() == Read.Own.OWN_CANCEL;
      int known = ownCancel ? Stage.ENDED : job.stageBefore(event.getSentMs() - skewMs);
      if (stage < known) {
        violations.add(
            Promise.FORWARD_ONLY,
            job.id,
            "A read showed it %s, when it was already known to be %s."
                .formatted(Stage.words(stage), Stage.words(known)));
      }
      reached(job, stage, event);
    }
  }

  /** A result with no signature is good only if some holder is known to have sent it. */
  void finish(boolean recordsOfMachinesLost) {
    for (Unsigned result : unsignedSeen) {
      if (!unsignedSent.contains(result) && !recordsOfMachinesLost) {
        notTheHolders(result.job(), result.epoch());
      }
    }
  }

  private void firstGrant(JobHistory job, Granted grant, long atMs) {
    job.granted = true;
    job.source = grant.getSource();
    job.token = grant.getToken();
    findings.started(job.source, atMs, job.accepted ? Math.max(0, atMs - job.acceptedMs) : 0);
  }

  private void requireSameCommand(JobHistory job, boolean known, long token) {
    if (known && !job.hasToken(token)) {
      violations.add(Promise.SAVED, job.id, "It ran another command than was submitted.");
    }
  }

  private void requireHolder(JobHistory job, Event event, String report) {
    int known = job.stageBefore(event.getSentMs() - skewMs);
    if (known > Stage.running(event.getEpoch())) {
      violations.add(
          Promise.ONE_RESULT,
          job.id,
          "%s of epoch %d was accepted, though sent when the job was known to be %s."
              .formatted(report, event.getEpoch(), Stage.words(known)));
    }
  }

  private void checkResult(JobHistory job, Event event) {
    Read read = event.getRead();
    Ending result = read.getResult();
    if (read.hasResult() == (read.getState() == JOB_STATE_CANCELLED)) {
      String has = read.hasResult() ? " with a result." : " with no result.";
      violations.add(Promise.ONE_RESULT, job.id, "It is " + word(read.getState()) + has);
    } else if (read.hasResult() && read.getResultEpoch() != event.getEpoch()) {
      violations.add(
          Promise.ONE_RESULT,
          job.id,
          "Its result is from epoch %d, but its last lease had epoch %d."
              .formatted(read.getResultEpoch(), event.getEpoch()));
    } else if (read.hasResult() && !result.getSigned()) {
      unsignedSeen.add(new Unsigned(job.id, event.getEpoch(), result.getDigest()));
      if (job.signedResult) {
        notTheHolders(job.id, event.getEpoch());
      }
    } else if (result.getFailed() && read.getState() != JOB_STATE_FAILED) {
      notTheHolders(job.id, event.getEpoch());
    }
  }

  private void notTheHolders(String job, int epoch) {
    violations.add(
        Promise.ONE_RESULT, job, "Its result is not what the holder of epoch " + epoch + " sent.");
  }

  private void end(JobHistory job, JobState end, Event event, Promise ifChanged) {
    if (!job.ended()) {
      job.end = end;
      job.endEpoch = event.getEpoch();
      if (job.accepted && !job.granted) {
        backlog.remove();
      }
      if (job.accepted) {
        findings.ended(job.source, event.getAtMs(), end != JOB_STATE_CANCELLED);
      }
    } else if (job.end != end || job.endEpoch != event.getEpoch()) {
      violations.add(
          ifChanged,
          job.id,
          "It ended twice: %s at epoch %d, and %s at epoch %d."
              .formatted(word(job.end), job.endEpoch, word(end), event.getEpoch()));
    }
    reached(job, Stage.ENDED, event);
  }

  private void reached(JobHistory job, int stage, Event event) {
    job.epoch = Math.max(job.epoch, event.getEpoch());
    job.advance(stage, (int) event.getAtMs());
    if (job.orphaned) {
      job.orphaned = orphans.seen(job.id, stage, event.getSentMs(), event.getAtMs());
    }
    if (job.ended() && job.epoch > job.endEpoch) {
      violations.add(
          job.end == JOB_STATE_CANCELLED ? Promise.FORWARD_ONLY : Promise.ONE_RESULT,
          job.id,
          "It %s at epoch %d, but epoch %d was granted."
              .formatted(word(job.end), job.endEpoch, job.epoch));
    }
  }

  private static String word(JobState state) {
    return state.name().substring("JOB_STATE_".length()).toLowerCase(Locale.ROOT);
  }
}
