package squall.core.compare;

import com.google.common.base.Ascii;
import com.google.protobuf.Descriptors.FieldDescriptor;
import com.google.protobuf.Message;
import org.jspecify.annotations.Nullable;

/** The lists of a comparison. Each has the name of its fields in the reply and its counts. */
enum ChangeKind {
  NEW_FAILURES,
  FIXED,
  STILL_FAILING,
  FLAKY,
  MISSING,
  ADDED;

  /** The one list that a test is in, or null. */
  static @Nullable ChangeKind of(Mark old, Mark now) {
    return switch (now) {
      case FAILED, WAIVED ->
          old.isFailure() && old != Mark.FAILED_UNLISTED ? STILL_FAILING : NEW_FAILURES;
      case FAILED_UNLISTED -> old.isFailure() ? STILL_FAILING : NEW_FAILURES;
      case FAILED_UNREAD, FAILED_LATE -> NEW_FAILURES;
      case FLAKY -> FLAKY;
      case PASSED -> old.isFailure() ? FIXED : old == Mark.ABSENT ? ADDED : null;
      case SKIPPED, SKIPPED_IN_SCOPE ->
          old == Mark.ABSENT ? ADDED : old == Mark.SKIPPED || old.isByCases() ? null : MISSING;
      case CANCELLED, UNFINISHED -> MISSING;
      case ABSENT -> old.isByCases() ? null : MISSING;
      // If the old job had cases, they are missing in its place.
      case SKIPPED_BY_CASES ->
          old.isFailure() || old == Mark.PASSED || old == Mark.CANCELLED || old == Mark.FAILED_LATE
              ? MISSING
              : null;
      case PASSED_BY_CASES, RAN_IN_SCOPE -> old.isFailure() ? FIXED : null;
      case FAILED_BY_CASES -> null;
    };
  }

  FieldDescriptor fieldOf(Message.Builder message) {
    return message.getDescriptorForType().findFieldByName(Ascii.toLowerCase(name()));
  }
}
