package squall.server.jobs.find;

import java.util.function.Consumer;
import java.util.function.Function;
import squall.core.proto.Query;
import squall.core.proto.QueryReply;
import squall.core.proto.ScanQuery;

/**
 * A walk over selected jobs.
 *
 * @param query says what to ask about a page, whose scope and start are filled in
 * @param onPage takes each answer, on the front's loop
 */
public record JobWalk(
    Function<ScanQuery.Builder, Query.Builder> query, Consumer<QueryReply> onPage) {}
