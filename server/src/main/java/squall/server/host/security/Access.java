package squall.server.host.security;

import io.grpc.MethodDescriptor;
import java.util.EnumSet;
import java.util.Set;
import squall.api.AdminGrpc;
import squall.api.FleetsGrpc;
import squall.api.JobsGrpc;
import squall.api.LeasesGrpc;
import squall.api.Methods;
import squall.api.Role;
import squall.api.Roles;
import squall.api.Token;
import squall.server.call.Refusal;

/** Which roles may make one kind of call. */
public record Access(String action, Set<Role> roles) {
  public static final Access METRICS =
      new Access(
          "/metrics",
          Set.of(Role.ROLE_ADMIN, Role.ROLE_USER, Role.ROLE_READ_ONLY, Role.ROLE_AUTOSCALER));

  private static final Set<String> FOR_WORKERS =
      Set.of("GetJob", "GetJobs", "GetFiles", "GetFleet", "Fit", "Download", "ResolveInput");

  private static final Set<String> FOR_AUTOSCALERS = Set.of("Retire", "Announce");

  /** The calls themselves keep a worker to its leases, and a user to inputs. */
  private static final Set<String> UPLOADS = Set.of("Upload", "FinishUpload");

  private static final Set<String> TAKE_LEASES = Set.of("Acquire", "Work");

  public static Access of(MethodDescriptor<?, ?> method) {
    String name = String.valueOf(method.getBareMethodName());
    Set<Role> roles = EnumSet.of(Role.ROLE_ADMIN);
    if (Methods.isRead(method)) {
      roles.addAll(Set.of(Role.ROLE_USER, Role.ROLE_READ_ONLY));
    }
    if (Methods.isRead(method) || FOR_AUTOSCALERS.contains(name)) {
      roles.add(Role.ROLE_AUTOSCALER);
    }
    // These services themselves hold a limited token to its queues.
    if (JobsGrpc.SERVICE_NAME.equals(method.getServiceName())
        || FleetsGrpc.SERVICE_NAME.equals(method.getServiceName())) {
      roles.add(Role.ROLE_USER);
    }
    if (LeasesGrpc.SERVICE_NAME.equals(method.getServiceName()) || FOR_WORKERS.contains(name)) {
      roles.add(Role.ROLE_WORKER);
    }
    if (method.getFullMethodName().equals(AdminGrpc.getJoinMethod().getFullMethodName())) {
      roles.add(Role.ROLE_JOIN);
    }
    if (UPLOADS.contains(name)) {
      roles.addAll(Set.of(Role.ROLE_USER, Role.ROLE_WORKER));
    }
    return new Access(name, roles);
  }

  /** Throws a refusal unless the token has the right. */
  public void check(Token token) {
    if (!roles.contains(token.getRole())) {
      throw Refusal.Kind.FORBIDDEN.because(
          "The token '%s' has the role %s, and %s needs %s."
              .formatted(
                  token.getName(),
                  Roles.word(token.getRole()),
                  action,
                  String.join(" or ", roles.stream().sorted().map(Roles::word).toList())));
    }
    if (token.getExpiresMs() != 0 && TAKE_LEASES.contains(action)) {
      throw Refusal.Kind.FORBIDDEN.because(
          "The token '%s' will expire, which would stop a worker's jobs. Use a worker's token."
              .formatted(token.getName()));
    }
  }
}
