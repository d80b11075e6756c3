package squall.cli.slurm;

import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.stream.Stream;

/** The options of sbatch that can be honoured, at least with some values. */
enum Directive {
  ACCOUNT,
  ARRAY,
  CHDIR,
  COMMENT,
  CONSTRAINT,
  CPUS_PER_TASK,
  DEPENDENCY,
  ERROR,
  EXPORT,
  GPUS,
  GPUS_PER_NODE,
  GPUS_PER_TASK,
  GRES,
  JOB_NAME,
  LICENSES,
  MAIL_TYPE,
  MAIL_USER,
  MEM,
  MEM_PER_CPU,
  NICE,
  NODES,
  NO_REQUEUE,
  NTASKS,
  NTASKS_PER_NODE,
  OPEN_MODE,
  OUTPUT,
  PARSABLE,
  PARTITION,
  QUIET,
  REQUEUE,
  TIME,
  WAIT;

  /** As in Slurm, the start of a name will do if only one begins so. */
  static Optional<Directive> named(String name) {
    List<Directive> alike = Stream.of(values()).filter(it -> it.word().startsWith(name)).toList();
    return alike.stream().filter(it -> alike.size() == 1 || it.word().equals(name)).findFirst();
  }

  String word() {
    return name().toLowerCase(Locale.ROOT).replace('_', '-');
  }

  boolean isFlag() {
    return List.of(NO_REQUEUE, PARSABLE, QUIET, REQUEUE, WAIT).contains(this);
  }
}
