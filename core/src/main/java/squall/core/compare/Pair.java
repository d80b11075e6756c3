package squall.core.compare;

/**
 * One test in both sweeps, and where to find it: in the new one, unless it is not listed there.
 * Packed, pairs sort by that place.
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
}
