package squall.server.host.http;

import com.google.protobuf.Message;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import squall.api.BeginLoginRequest;
import squall.api.LoginRequest;
import squall.api.LogoutRequest;
import squall.server.call.Calls;
import squall.server.host.sso.SignIn;
import squall.server.host.transport.Outgoing;

/**
 * The paths at which strangers sign in. They are served as pages are, within the memory that all
 * strangers share, and so can take nothing from the calls of those who have a token.
 */
record SignInRoutes(SignIn signIn) {
  Optional<PageRequest.Page> at(String path) {
    return switch (path) {
      case "/v1/login" -> Optional.of(this::login);
      case "/v1/login/begin" ->
          Optional.of(post(BeginLoginRequest.getDefaultInstance(), signIn::begin));
      case "/v1/logout" -> Optional.of(post(LogoutRequest.getDefaultInstance(), signIn::logout));
      default -> Optional.empty();
    };
  }

  private void login(Request request, byte[] body) {
    if (HttpRoutes.isGet(request)) {
      answer(request, () -> CompletableFuture.completedFuture(signIn.offer()));
    } else {
      post(LoginRequest.getDefaultInstance(), signIn::login).serve(request, body);
    }
  }

  @SuppressWarnings("unchecked") // A request is read as its prototype's type.
  private static <Q extends Message> PageRequest.Page post(
      Q prototype, Function<Q, CompletableFuture<? extends Message>> call) {
    return (request, body) -> {
      if (request.method.equals(HttpMethod.POST)) {
        answer(request, () -> call.apply((Q) JsonReader.read(prototype, body, true)));
      } else {
        request.respond(JsonReplies.status(405));
      }
    };
  }

  private static void answer(Request request, Supplier<CompletableFuture<? extends Message>> call) {
    Calls.whenDone(
        CompletableFuture.completedFuture(true)
            .thenCompose(_ -> call.get().thenApply(reply -> JsonReplies.of(Outgoing.of(reply))))
            .whenCompleteAsync((_, _) -> {}, request.connection.thread()),
        response -> {
          response.headers().add(HttpHeaderNames.CACHE_CONTROL, "no-store");
          request.respond(response);
        },
        failure -> request.respond(JsonReplies.refusal(Calls.toStatus(failure))));
  }
}
