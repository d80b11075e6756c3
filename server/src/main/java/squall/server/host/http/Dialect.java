package squall.server.host.http;

import com.linecorp.armeria.common.HttpResponse;
import com.linecorp.armeria.server.ServiceRequestContext;
import io.grpc.StatusRuntimeException;
import java.util.concurrent.CompletableFuture;

/** One way of carrying a method's calls over HTTP. */
interface Dialect {
  /** The longest body that can hold a request within the limit. */
  int maxBodyBytes();

  /** Serves a call that has been let in, whose body is whole. Runs on the call's event loop. */
  CompletableFuture<HttpResponse> serve(ServiceRequestContext call, byte[] body);

  HttpResponse refuse(ServiceRequestContext call, StatusRuntimeException refusal);
}
