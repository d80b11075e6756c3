package squall.worker;

/** Why a worker stopped. */
public sealed interface Exit {
  /** It was warned, ordered to leave or idle for too long. */
  record Left() implements Exit {}

  /** The servers will not have it, as with a wrong token. */
  record Refused(String reason) implements Exit {}
}
