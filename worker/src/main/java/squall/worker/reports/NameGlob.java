package squall.worker.reports;

/**
 * Matches a case's whole name. A star is any text and a question mark any character. Brackets mean
 * themselves, as tests' parameters come in them.
 */
final class NameGlob {
  private NameGlob() {}

  /** It goes back only to the last star, so no pattern takes long. */
  static boolean matches(String glob, String name) {
    int next = 0;
    int star = -1;
    int afterStar = 0;
    for (int at = 0; at < name.length(); ) {
      int wanted = next < glob.length() ? glob.charAt(next) : -1;
      if (wanted == '*') {
        star = next++;
        afterStar = at;
      } else if (wanted == '?' || wanted == name.charAt(at)) {
        next++;
        at++;
      } else if (star >= 0) {
        next = star + 1;
        at = ++afterStar;
      } else {
        return false;
      }
    }
    return glob.substring(next).chars().allMatch(it -> it == '*');
  }
}
