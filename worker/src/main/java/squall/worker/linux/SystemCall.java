package squall.worker.linux;

/** The system calls that prepare a new process, with their numbers on x86-64 and on AArch64. */
enum SystemCall {
  CHDIR(80, 49),
  CLONE(56, 220),
  CLOSE(3, 57),
  CLOSE_RANGE(436, 436),
  DUP3(292, 24),
  EXECVE(59, 221),
  EXIT(60, 93),
  FACCESSAT(269, 48),
  FCHMODAT(268, 53),
  GETGROUPS(115, 158),
  MKDIRAT(258, 34),
  MKNODAT(259, 33),
  MOUNT(165, 40),
  OPENAT(257, 56),
  PIVOT_ROOT(155, 41),
  PRLIMIT64(302, 261),
  RT_SIGACTION(13, 134),
  RT_SIGPROCMASK(14, 135),
  SETGROUPS(116, 159),
  SETNS(308, 268),
  SETRESGID(119, 149),
  SETRESUID(117, 147),
  SETSID(112, 157),
  UMOUNT2(166, 39),
  UNSHARE(272, 97),
  WRITE(1, 64);

  private final int x86;
  private final int arm;

  SystemCall(int x86, int arm) {
    this.x86 = x86;
    this.arm = arm;
  }

  int number() {
    return Libc.IS_ARM ? arm : x86;
  }
}
