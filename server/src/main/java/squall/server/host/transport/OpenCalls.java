package squall.server.host.transport;

import java.util.ArrayList;
import java.util.List;

/** One event loop's open calls. Each knows its place here, so none has to be hashed. */
final class OpenCalls {
  static final int NOWHERE = -1;

  private final List<IncomingCall> calls = new ArrayList<>();

  void add(IncomingCall call) {
    call.placeInLoop = calls.size();
    calls.add(call);
  }

  /** Returns whether it was here. */
  boolean remove(IncomingCall call) {
    int place = call.placeInLoop;
    if (place == NOWHERE) {
      return false;
    }
    IncomingCall last = calls.removeLast();
    if (place < calls.size()) {
      last.placeInLoop = place;
      calls.set(place, last);
    }
    call.placeInLoop = NOWHERE;
    return true;
  }

  List<IncomingCall> copy() {
    return List.copyOf(calls);
  }
}
