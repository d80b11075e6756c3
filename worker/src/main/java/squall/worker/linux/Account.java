package squall.worker.linux;

/** Makes a child of root another user. */
public final class Account extends Restriction {
  private final int uid;
  private final int gid;
  private final int[] groups;

  public Account(int uid, int gid, int[] groups) {
    this.uid = uid;
    this.gid = gid;
    this.groups = groups.clone();
  }

  @Override
  void addTo(ChildSteps steps) {
    steps.add(SystemCall.SETGROUPS, groups.length, steps.integers(groups));
    steps.add(SystemCall.SETRESGID, gid, gid, gid);
    steps.add(SystemCall.SETRESUID, uid, uid, uid);
  }
}
