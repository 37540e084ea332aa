// Feeds an agent the objects that a call names, or one page of a scan, verifying all that it
// reads of them.
#include <algorithm>
#include <array>
#include <exception>
#include <span>
#include <utility>
#include <vector>

#include "agents/stored_value.hpp"
#include "farheap/object_space.hpp"
#include "server/replica/jobs.hpp"
#include "server/replica/replies.hpp"
#include "server/replica/walk.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;

constexpr std::size_t kSliceBytes = std::size_t{16} << 10;
constexpr std::size_t kBytesPerObject = 256;
// A page ends after this much input, so that the client hears of progress and can fail over.
constexpr std::uint64_t kPageInputBytes = std::uint64_t{32} << 20;
/// How many of a call's objects are looked up together, so that their cache misses overlap.
constexpr std::size_t kLookAhead = 32;
/// What an agent is taken to need before it is fed.
constexpr std::size_t kAgentBytes = std::size_t{128} << 10;
/// A selective agent decodes what it reads, to about this many times its size, and reads no more
/// than this of one value.
constexpr std::size_t kDecoding = 4;
constexpr std::size_t kMostSelectedBytes = std::size_t{1} << 20;

void describe(std::uint64_t hash, const Object& object, agents::StoredValue& value) {
  value.reset(hash, object.checksum());
  const Piece* piece = object.pieces();
  if (piece == nullptr) object.visit_value([&](std::string_view all) { value.extend(all); });
  for (; piece != nullptr; piece = piece->next.load(std::memory_order_acquire)) {
    value.extend(piece->bytes());
  }
}

/// Brings the objects and the links between their pieces into the cache. Following one chain at a
/// time would wait for memory at every link.
[[gnu::always_inline]] inline void prefetch_chains(const Table& table,
                                                   std::span<const std::string> keys,
                                                   std::span<const std::uint64_t> hashes) {
  for (const std::uint64_t hash : hashes) table.prefetch_link(hash);
  for (const std::uint64_t hash : hashes) table.prefetch_entry(hash);
  for (const std::uint64_t hash : hashes) table.prefetch_object(hash, kCacheLineBytes);
  std::array<const Piece*, kLookAhead> chains{};
  for (std::size_t i = 0; i < keys.size(); ++i) {
    const Object* object = table.find(hashes[i], keys[i]);
    if (object != nullptr && object->value_bytes() <= kMaxChunkBytes) chains[i] = object->pieces();
  }
  // A row group starts with its directory.
  for (const Piece* piece : chains)
    prefetch_bytes(piece, piece != nullptr ? 3 * kCacheLineBytes : 0);
  for (bool more = true; std::exchange(more, false);) {
    for (const Piece*& piece : chains) {
      if (piece != nullptr) piece = piece->next.load(std::memory_order_acquire);
      if (piece == nullptr) continue;
      __builtin_prefetch(piece);
      more = true;
    }
  }
}

class AgentJob final : public Job {
 public:
  AgentJob(std::uint64_t id, Owner owner, const protocol::CallAgent& request,
           const std::optional<Pulled>& pulled, const agents::Registry& agents)
      : Job(owner.heap->store().budget()),
        id_(id),
        owner_(std::move(owner)),
        agents_(agents),
        shard_(request.shard),
        container_(request.container),
        name_(request.agent),
        arguments_(request.arguments),
        keys_(request.keys.begin(), request.keys.end()),
        pulled_(pulled),
        walk_(request.from_hash, pulled ? pulled->until_hash : std::nullopt) {}

  std::optional<ReplyFrame> step() override {
    const auto [status, table] = find_readable(owner_, shard_, container_, pulled_);
    if (status != DataStatus::kOk) return encode_refusal(id_, status);
    try {
      if (short_of_memory_ || !may_feed(0)) return encode_refusal(id_, DataStatus::kNoSpace);
      if (!agent_) {
        agent_ = agents_.start(name_, arguments_);
        selective_ = dynamic_cast<agents::SelectiveAgent*>(agent_.get());
      }
      if (corrupt_key_)
        return encode_reply(id_, protocol::AgentResult{.corrupt_key = corrupt_key_});
      if (agent_->result_bytes() > protocol::kMaxValueBytes) return too_large();
      if (finished()) return finish();
      keys_.empty() ? feed_scanned(table) : feed_named(table);
      return std::nullopt;
    } catch (const std::exception& error) {
      return encode_refusal(id_, DataStatus::kBadRequest, error.what());
    }
  }

 private:
  /// The agent may keep all of a value that it is fed, and `finish()` copies its result.
  bool may_feed(std::size_t value_bytes) {
    if (selective_ != nullptr) value_bytes = std::min(value_bytes, kMostSelectedBytes) * kDecoding;
    largest_value_bytes_ = std::max(largest_value_bytes_, value_bytes);
    const std::size_t bytes = kAgentBytes + (arguments_.size() * kDecoding) + largest_value_bytes_ +
                              value_bytes + (agent_ ? 2 * agent_->result_bytes() : 0);
    short_of_memory_ = !may_use(bytes + (-bytes % kAgentBytes));
    return !short_of_memory_;
  }

  bool page_full() const {
    return fed_bytes_ >= kPageInputBytes || agent_->result_bytes() >= agents::kPageResultBytes;
  }

  bool finished() const {
    if (!keys_.empty()) return next_key_ == keys_.size();
    return walk_.ended() || (fed_bytes_ > 0 && page_full() && walk_.can_stop());
  }

  std::string finish() {
    const std::string result = std::exchange(agent_, nullptr)->finish();
    if (result.size() > protocol::kMaxValueBytes) return too_large();
    return encode_reply(
        id_, protocol::AgentResult{result, keys_.empty() ? walk_.cursor() : std::nullopt});
  }

  std::string too_large() const {
    return encode_refusal(id_, DataStatus::kBadRequest,
                          "the agent's result is over 64 MiB: name fewer objects in one call");
  }

  void feed_scanned(const Table* table) {
    walk_.step(table, [this](std::uint64_t hash, const Object& object) {
      return feed(hash, object) && !page_full();
    });
  }

  void feed_named(const Table* table) {
    if (table == nullptr) next_key_ = keys_.size();
    for (const std::uint64_t limit = fed_bytes_ + kSliceBytes;
         next_key_ < keys_.size() && fed_bytes_ < limit; fed_bytes_ += kBytesPerObject) {
      if (next_key_ + 1 >= hashes_.size()) look_ahead(*table);
      const std::size_t key = next_key_++;
      if (next_key_ < keys_.size()) prefetch_value(*table, next_key_);
      const Object* object = table->find(hashes_[key], keys_[key]);
      if (object != nullptr && !feed(hashes_[key], *object)) return;
    }
  }

  /// A table must never be asked for a key of another shard, so this comes before any lookup.
  void look_ahead(const Table& table) {
    const auto keys = std::span(keys_).subspan(hashes_.size(),
                                               std::min(kLookAhead, keys_.size() - hashes_.size()));
    for (const std::string& key : keys) {
      const std::uint64_t hash = hashes_.emplace_back(table.hash_of(key));
      if (protocol::shard_of(hash, owner_.heap->shard_count()) != shard_) {
        throw InvalidArgument("an agent call names a key of another shard");
      }
    }
    prefetch_chains(table, keys, std::span(hashes_).last(keys.size()));
  }

  /// The parts that the agent will probably read load while it works on the object before.
  void prefetch_value(const Table& table, std::size_t key) {
    const Object* object = table.find(hashes_[key], keys_[key]);
    if (object == nullptr || object->value_bytes() > kMaxChunkBytes) return;
    describe(hashes_[key], *object, value_);
    if (selective_ != nullptr) return selective_->prefetch(value_);
    object->visit_value([](std::string_view part) { prefetch_bytes(part.data(), part.size()); });
  }

  bool feed(std::uint64_t hash, const Object& object) {
    if (object.erased()) return true;
    if (!may_feed(object.value_bytes())) return false;
    describe(hash, object, value_);
    try {
      selective_ != nullptr ? selective_->feed_stored(object.key(), value_)
                            : agent_->feed(object.key(), value_.whole());
    } catch (const agents::CorruptValue&) {
      corrupt_key_ = object.key();
      return false;
    }
    fed_bytes_ += value_.size() + kBytesPerObject;
    return true;
  }

  std::uint64_t id_;
  Owner owner_;
  const agents::Registry& agents_;
  protocol::ShardIndex shard_;
  protocol::ContainerId container_;
  std::string name_;
  std::string arguments_;
  std::vector<std::string> keys_;
  std::optional<Pulled> pulled_;
  Walk walk_;

  std::unique_ptr<Agent> agent_;
  agents::SelectiveAgent* selective_ = nullptr;  // The same agent, if it is of that kind.
  std::size_t next_key_ = 0;
  std::vector<std::uint64_t> hashes_;  // Of the keys that have been looked ahead at.
  std::uint64_t fed_bytes_ = 0;
  agents::StoredValue value_;
  std::size_t largest_value_bytes_ = 0;  // `value_` may keep a copy of that size.
  bool short_of_memory_ = false;
  std::optional<std::string> corrupt_key_;
};

}  // namespace

std::unique_ptr<Job> make_agent_job(std::uint64_t id, Owner owner,
                                    const protocol::CallAgent& request,
                                    const std::optional<Pulled>& pulled,
                                    const agents::Registry& agents) {
  return std::make_unique<AgentJob>(id, std::move(owner), request, pulled, agents);
}

}  // namespace farheap::server
