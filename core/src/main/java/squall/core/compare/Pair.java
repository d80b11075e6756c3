package squall.core.compare;

/**
 * One test in both sweeps, and where to find it: in the new one, unless it is absent there. Packed,
 * pairs sort by that place.
 */
record Pair(int index, int place, Mark now, Mark old) {
  static Pair unpack(long bits) {
    int low = (int) bits;
    return new Pair(
        (int) (bits >>> 32), low >>> 8, Mark.ofCode((low >> 4) & 15), Mark.ofCode(low & 15));
  }

  long pack() {
    return ((long) index << 32) | ((long) place << 8) | ((long) now.code() << 4) | old.code();
  }

  /** The worst of each side, whatever the order in which they come. */
  static long merge(long one, long other) {
    long marks = Math.max(one & 0xf0, other & 0xf0) | Math.max(one & 0xf, other & 0xf);
    int side = marks > 0xf ? 0xf0 : 0xf;
    int order = Long.compare(one & side, other & side);
    long worse = order == 0 ? Math.min(one, other) : order > 0 ? one : other;
    return (worse & ~0xffL) | marks;
  }
}
