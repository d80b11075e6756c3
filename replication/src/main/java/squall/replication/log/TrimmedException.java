package squall.replication.log;

/** What was to be read is in a segment that has since been deleted. */
public final class TrimmedException extends RuntimeException {
  TrimmedException(Segment.Place place) {
    super(place + " has been trimmed");
  }
}
