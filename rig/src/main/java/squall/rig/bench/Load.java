package squall.rig.bench;

import java.time.Duration;

/**
 * The closed loop that a benchmark keeps up.
 *
 * @param checkpoints saved by each job, one after another
 * @param batch the jobs in a submission and the slots of a worker, so that no message holds more
 * @param window the most jobs in flight in each queue
 */
public record Load(
    int checkpoints,
    int queues,
    int window,
    int batch,
    int workers,
    Duration warmup,
    Duration measure) {}
