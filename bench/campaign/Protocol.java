import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import com.linecorp.armeria.client.WebClient;
import com.linecorp.armeria.common.AggregatedHttpResponse;
import com.linecorp.armeria.common.HttpMethod;
import com.linecorp.armeria.common.RequestHeaders;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import squall.api.Job;
import squall.api.JobRequest;
import squall.api.JobSpec;
import squall.api.SubmitReply;
import squall.api.SubmitRequest;
import squall.client.SquallClient;

/** One caller's way to submit a job, and to read back its command and variables. */
interface Protocol {
  CompletableFuture<String> submit(String key, JobSpec job);

  CompletableFuture<JobSpec> read(String id);

  record Java(SquallClient client) implements Protocol {
    @Override
    public CompletableFuture<String> submit(String key, JobSpec job) {
      return client.submitAsync(key, List.of(job)).thenApply(List::getFirst);
    }

    @Override
    public CompletableFuture<JobSpec> read(String id) {
      return client.jobAsync(id).thenApply(Job::getSpec);
    }
  }

  record Grpc(WebClient web) implements Protocol {
    private static final int PREFIX_BYTES = 5;

    @Override
    public CompletableFuture<String> submit(String key, JobSpec job) {
      var request = SubmitRequest.newBuilder().setKey(key).addJobs(job).build();
      return call("Submit", request, SubmitReply.parser()).thenApply(reply -> reply.getIds(0));
    }

    @Override
    public CompletableFuture<JobSpec> read(String id) {
      var request = JobRequest.newBuilder().setId(id).build();
      return call("GetJob", request, Job.parser()).thenApply(Job::getSpec);
    }

    private <T> CompletableFuture<T> call(String method, Message request, Parser<T> parser) {
      byte[] bytes = request.toByteArray();
      ByteBuffer body = ByteBuffer.allocate(PREFIX_BYTES + bytes.length);
      body.put((byte) 0).putInt(bytes.length).put(bytes);
      var headers =
          RequestHeaders.of(
              HttpMethod.POST, "/squall.v1.Jobs/" + method, "content-type", "application/grpc");
      return web.execute(headers, body.array()).aggregate().thenApply(it -> parse(it, parser));
    }

    /** A refusal has its status among the headers. */
    private static <T> T parse(AggregatedHttpResponse reply, Parser<T> parser) {
      if (reply.headers().contains("grpc-status")) {
        throw new IllegalStateException(reply.headers().toString());
      }
      try {
        return parser.parseFrom(ByteBuffer.wrap(reply.content().array()).position(PREFIX_BYTES));
      } catch (InvalidProtocolBufferException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  record Json(WebClient web) implements Protocol {
    private static final ObjectMapper JSON = new ObjectMapper();

    @Override
    public CompletableFuture<String> submit(String key, JobSpec job) {
      var fields =
          Map.of(
              "queue", job.getQueue(),
              "name", job.getName(),
              "command", job.getCommandList(),
              "require", job.getRequireMap(),
              "env", job.getEnvMap());
      String body = JSON.valueToTree(Map.of("key", key, "jobs", List.of(fields))).toString();
      return web.post("/v1/jobs", body)
          .aggregate()
          .thenApply(it -> parse(it).at("/ids/0").asText());
    }

    @Override
    public CompletableFuture<JobSpec> read(String id) {
      return web.get("/v1/jobs/" + id).aggregate().thenApply(it -> spec(parse(it).path("spec")));
    }

    private static JobSpec spec(JsonNode fields) {
      JobSpec.Builder spec = JobSpec.newBuilder();
      fields.path("command").forEach(word -> spec.addCommand(word.asText()));
      fields.path("env").forEachEntry((name, value) -> spec.putEnv(name, value.asText()));
      return spec.build();
    }

    private static JsonNode parse(AggregatedHttpResponse reply) {
      if (!reply.status().isSuccess()) {
        throw new IllegalStateException(reply.contentUtf8());
      }
      try {
        return JSON.readTree(reply.content().array());
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }
}
