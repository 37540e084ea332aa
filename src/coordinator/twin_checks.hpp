// Makes sure that a server does not stop with the only sound copy of an object.
//
// The server that stays, its twin, is asked for a digest of each shard, which also makes it mend
// what it finds corrupt. A shard passes once the twin has nothing corrupt, or has mended what it
// can and is no worse than the leaver.
#pragma once

#include <map>
#include <optional>
#include <tuple>

#include "coordinator/pool.hpp"

namespace farheap::coordinator {

class TwinChecks {
 public:
  explicit TwinChecks(Pool& pool) : pool_(pool) {}

  /// Takes the shard's check a step further.
  bool has_passed(const Server& leaver, const Server& twin, HeapId heap, ShardIndex index);
  void digest_arrived(const Server& server, const protocol::Digest& digest);
  /// Forgets the servers that are no longer up.
  void tick();

 private:
  /// What one copy's digests have shown.
  struct Walks {
    LinkId asked_on = 0;  // While one is awaited.
    Instant ask_at;
    std::optional<std::uint64_t> corrupt;
    Instant first_at;  // When that count was first given, and last.
    Instant last_at;
  };
  using Copy = std::tuple<ServerId, HeapId, ShardIndex>;

  void ask(const Server& server, HeapId heap, ShardIndex index, Walks& walks);

  Pool& pool_;
  std::map<ServerId, std::map<Copy, Walks>> by_leaver_;
  Instant round_at_;
  std::size_t asked_in_round_ = 0;
};

}  // namespace farheap::coordinator
