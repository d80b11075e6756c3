package squall.server.host;

import com.google.protobuf.Message;
import java.util.List;
import squall.api.Lease;
import squall.server.host.http.AsJson;

/** Sound requests, from which awkward ones are a few changes away. */
final class Examples {
  private static final String JOB = "{'command':['test','{a}'],'env':{'A':'b'},'retries':1}";
  private static final String TIMED = "{'command':['test','{a}'],'timeoutColumn':'limit'}";
  private static final String ROWS = "{'columns':['a','limit'],'count':1,'digest':'$N'}";
  private static final String HOLDER = "'id':'$JOB','epoch':$EPOCH";
  private static final String REF = "{'jobId':'$JOB','epoch':$EPOCH}";

  private Examples() {}

  /** A call that has no example here starts from an empty request. */
  static List<String> of(String method) {
    return switch (method) {
      case "Submit" -> List.of("{'jobs':[" + JOB + "],'files':{'files':[{'path':'a'}]}}");
      case "SubmitSweep" ->
          List.of(
              "{'job':" + JOB + ",'indexes':'1-9','options':{'maxFailures':5}}",
              "{'job':" + TIMED + ",'product':[{'name':'limit','values':['1h']}]}",
              "{'job':" + TIMED + ",'key':'$N','rows':" + ROWS + "}");
      case "CheckScripts" ->
          List.of(
              "{'job':"
                  + JOB
                  + ",'isSweep':true,'columns':['t'],'rows':{'1':{'values':['a.sh']}},'inputs':[{'path':'a.sh'}]}");
      case "StageRows" ->
          List.of("{'key':'$N','rowSet':" + ROWS + ",'rows':[{'values':['x','1h']}]}");
      case "Rerun" ->
          List.of(
              "{'selector':{'id':'$SWEEP','where':{'state':'queued,running,succeeded,failed'}},'set':{'limit':'2h'}}");
      case "GetJob", "CancelJob", "GetLogs", "GetCheckpoint", "GetFiles", "Explain", "Release" ->
          List.of(method.equals("Release") ? "{" + HOLDER + "}" : "{'id':'$JOB'}");
      case "GetJobs" -> List.of("{'ids':['$JOB']}");
      case "ListStragglers" -> List.of("{'id':'$SWEEP'}");
      case "GetSweep" -> List.of("{'id':'$SWEEP','detail':true}");
      case "Count" -> List.of("{'id':'$SWEEP'}", "{'where':{'state':'failed'}}");
      case "ListJobs", "Follow", "Failures", "ListActions" ->
          List.of("{'selector':{'id':'$SWEEP'}}", "{}");
      case "Act" ->
          List.of(
              "{'verb':'VERB_PRIORITIZE','selector':{'id':'$SWEEP'}}",
              "{'verb':'VERB_RELEASE','selector':{'queue':'default'}}");
      case "Acquire" -> List.of("{'worker':'w','slots':2}");
      case "Renew" -> List.of("{'leases':[" + REF + "]}");
      case "SaveCheckpoint" -> List.of("{" + HOLDER + ",'sequence':1}");
      case "Complete" ->
          List.of(
              "{" + HOLDER + ",'exitCode':0,'data':{'a':1}}",
              "{" + HOLDER + ",'exitCode':1,'output':'error'}");
      case "Work" ->
          List.of(
              "{'hello':{'protocol':3,'worker':'w','slots':2},'offer':{'slots':3},'status':{'busySlots':1},"
                  + ("'renewal':{'leases':["
                      + REF
                      + "]},'reports':[{'complete':{"
                      + HOLDER
                      + ",'exitCode':0,'data':{}}}]}"));
      case "SetFleet" -> List.of("{'drain':{'machine':'m'}}");
      case "GetFleet" -> List.of("{'machines':10}");
      case "GetGroup" -> List.of("{'name':'spot'}");
      case "Announce" -> List.of("{'id':'a','groups':['spot'],'ttlMs':1000}");
      case "Retire" -> List.of("{'group':'spot','machines':['w']}");
      case "Fit" -> List.of(JOB);
      case "SetQueue" -> List.of("{'name':'default','weight':2}");
      case "SetPool" -> List.of("{'name':'seats','size':2}");
      case "SetTeam" -> List.of("{'name':'fw','queuePrefix':'fw-','weight':2,'maxSlots':8}");
      case "RemoveTeam" -> List.of("{'name':'fw'}");
      case "CreateToken" -> List.of("{'name':'t$N','role':'ROLE_ADMIN'}");
      case "RevokeToken" -> List.of("{'name':'t$N'}");
      case "AddServer" -> List.of("{'name':'b','url':'http://b:2','peerAddress':'b:1'}");
      case "RemoveServer" -> List.of("{'name':'b','lost':true}");
      default -> List.of("{}");
    };
  }

  static Message fill(String example, Message prototype, int round, String sweep, Lease lease) {
    return AsJson.request(
        prototype,
        example
            .replace('\'', '"')
            .replace("$N", Integer.toString(round))
            .replace("$SWEEP", sweep)
            .replace("$JOB", lease.getJobId())
            .replace("$EPOCH", Integer.toUnsignedString(lease.getEpoch())));
  }
}
