package squall.replication;

import com.google.protobuf.ByteString;

/** How a call to a partition or a server ended. */
public sealed interface Answer {
  /** It took effect, and this is what it returned. */
  record Value(ByteString bytes) implements Answer {}

  /** It did not take effect, and never will. */
  record Refused(String reason) implements Answer {}

  /** It may have taken effect, or may yet. */
  record Unknown(String reason) implements Answer {}
}
