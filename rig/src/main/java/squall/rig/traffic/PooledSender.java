package squall.rig.traffic;

import java.util.function.IntFunction;

/** A sender that keeps its connections. */
abstract class PooledSender extends Sender {
  final Pool pool;

  PooledSender(Share share, IntFunction<Connection.Reading> reading) {
    super(share);
    pool = new Pool(share, reading);
  }

  @Override
  void flush() {
    pool.flush();
  }

  @Override
  void tick() {
    pool.reopen();
  }

  @Override
  void close() {
    pool.close();
  }
}
