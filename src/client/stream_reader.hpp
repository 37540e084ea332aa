// Reads, scans, counts and agent calls over streams, with their checksums verified.
//
// When an object fails its checksum, the other copy answers and the bad one is mended from it. A
// scan or an agent call that meets such an object has it mended, and then starts that page again.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "client/heap_session.hpp"
#include "client/shard_requests.hpp"

namespace farheap::client {

class StreamReader {
 public:
  using ValueReply = Reply<std::optional<std::string_view>>;

  StreamReader(SessionContext& context, ServerLinks& links, const Replicator& replicator,
               ShardRequests& requests)
      : context_(context), links_(links), replicator_(replicator), requests_(requests) {}

  void read(protocol::ContainerId container, std::string key, ValueReply reply,
            std::size_t expected_bytes);
  /// `done` runs once the mend has been sent, or has proved impossible.
  void mend(protocol::ServerId corrupt, protocol::ContainerId container, std::string key,
            Instant deadline, Done done);
  void scan(const ScanRequest& request, Instant deadline, const Reply<ScanPage>& reply);
  void count(protocol::ContainerId container, Reply<std::uint64_t> reply);
  void call_agent(const std::shared_ptr<const AgentRequest>& request, Instant deadline,
                  const Reply<AgentPage>& reply);

 private:
  struct ObjectRead {
    protocol::ContainerId container = 0;
    std::string key;
    Instant deadline;
    ServerSet corrupt;
    ValueReply reply;
    std::size_t expected_bytes = 0;
  };

  void fetch(const std::shared_ptr<ObjectRead>& read);
  /// Mends the object, and then runs `retry` or reports why that is pointless.
  template <class Result>
  void mend_and_retry(protocol::ServerId corrupt, protocol::ContainerId container,
                      std::string_view key, Instant deadline, const Reply<Result>& reply,
                      std::function<void()> retry);

  SessionContext& context_;
  ServerLinks& links_;
  const Replicator& replicator_;
  ShardRequests& requests_;
};

}  // namespace farheap::client
