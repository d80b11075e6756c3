package squall.core;

import org.roaringbitmap.RoaringBitmap;

/** The queued jobs of one batch that are alike in where they wait. */
record Pool(Kind kind, RoaringBitmap jobs) {
  /** Unless they are held, jobs of one kind wait in one lane. */
  record Kind(int priority, boolean held, boolean suspect) {}
}
