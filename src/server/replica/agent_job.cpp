// Feeds an agent the objects that a call names, or one page of a scan, verifying all that it
// reads of them. Memory is charged before the agent takes it.
#include <algorithm>
#include <array>
#include <exception>
#include <span>
#include <utility>
#include <vector>

#include "agents/query_agent.hpp"
#include "agents/stored_value.hpp"
#include "farheap/object_space.hpp"
#include "protocol/no_room.hpp"
#include "server/replica/jobs.hpp"
#include "server/replica/replies.hpp"
#include "server/replica/walk.hpp"

namespace farheap::server {
namespace {

using protocol::DataStatus;

constexpr std::size_t kSliceBytes = std::size_t{16} << 10;
constexpr std::size_t kBytesPerObject = 256;
/// A round trip to a plug-in's process counts for this. A request waits for the pages before it.
constexpr std::size_t kBytesPerRoundTrip = std::size_t{16} << 10;
// A page ends after this much input, so that the client hears of progress and can fail over.
constexpr std::uint64_t kPageInputBytes = std::uint64_t{32} << 20;
/// How many of a call's objects are looked up together, so that their cache misses overlap.
constexpr std::size_t kLookAhead = 32;
/// What an agent is taken to need before it is fed.
constexpr std::size_t kAgentBytes = std::size_t{128} << 10;
/// A plug-in is taken to decode its arguments to this many times their size.
constexpr std::size_t kDecoding = 4;
/// The largest object fits, with its key.
constexpr std::size_t kMaxResultBytes =
    protocol::kMaxValueBytes + protocol::kMaxKeyBytes + agents::kResultFramingBytes;
constexpr std::size_t kMaxReasonBytes = std::size_t{16} << 10;

void describe(std::uint64_t hash, const Object& object, agents::StoredValue& value) {
  value.reset(hash, object.checksum());
  const Piece* piece = object.pieces();
  if (piece == nullptr) object.visit_value([&](std::string_view all) { value.extend(all); });
  for (; piece != nullptr; piece = piece->next.load()) {
    value.extend(piece->bytes());
  }
}

/// Brings the objects and the links between their pieces into the cache. Following one chain at a
/// time would wait for memory at every link.
[[gnu::always_inline]] inline void prefetch_chains(const Table& table,
                                                   std::span<const std::string> keys,
                                                   std::span<const std::uint64_t> hashes) {
  std::array<Lookup, kLookAhead> lookups;
  for (std::size_t i = 0; i < keys.size(); ++i) lookups[i] = {&table, hashes[i], kCacheLineBytes};
  look_up({lookups.data(), keys.size()}, LookupFor::kReading);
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
      if (piece != nullptr) piece = piece->next.load();
      if (piece == nullptr) continue;
      __builtin_prefetch(piece);
      more = true;
    }
  }
}

class AgentJob final : public Job {
 public:
  AgentJob(Lane& lane, std::uint64_t id, Owner owner, const protocol::CallAgent& request,
           const std::optional<Pulled>& pulled, const agents::Registry& agents)
      : Job(owner.heap->store().budget()),
        lane_(lane),
        id_(id),
        owner_(std::move(owner)),
        agents_(agents),
        shard_(request.shard),
        container_(request.container),
        name_(request.agent),
        arguments_(request.arguments),
        keys_(request.keys.begin(), request.keys.end()),
        key_page_bytes_(request.from_hash),
        pulled_(pulled),
        earlier_hangs_(owner_.heap->hung_plug_ins()),
        walk_(lane, request.from_hash, pulled ? pulled->until_hash : std::nullopt) {}

  std::optional<ReplyFrame> step() override {
    const auto [status, table] = find_readable(owner_, shard_, container_, pulled_);
    if (status != DataStatus::kOk) return encode_refusal(id_, status);
    try {
      if (!agent_) start();
      if (!short_of_memory_ && is_busy()) return std::nullopt;
      if (short_of_memory_) return no_space();
      if (is_finishing_) return finish();
      if (met_stray_) return encode_corrupt_key_refusal(id_);
      if (corrupt_key_)
        return encode_reply(id_, protocol::AgentResult{.corrupt_key = corrupt_key_});
      if (agent_->result_bytes() > kMaxResultBytes) return too_large();
      if (finished()) return begin_finish();
      if (lane_.is_flash_stalled()) return encode_refusal(id_, DataStatus::kNotServed);
      keys_.empty() ? feed_scanned(table) : feed_named(table);
      return std::nullopt;
    } catch (const agents::Interrupted&) {
      return encode_refusal(id_, DataStatus::kNoSpace);
    } catch (const agents::Hung& error) {
      owner_.heap->note_hung_plug_in();
      return encode_refusal(id_, DataStatus::kBadRequest, error.what());
    } catch (const std::exception& error) {
      return encode_refusal(id_, DataStatus::kBadRequest,
                            std::string_view(error.what()).substr(0, kMaxReasonBytes));
    } catch (...) {
      return encode_refusal(id_, DataStatus::kBadRequest,
                            "the agent threw something that is not a std::exception");
    }
  }

 private:
  void start() {
    agents::check_arguments(arguments_);
    const bool built_in = agents::is_built_in(name_);
    // It may be part of the call that has failed. If not, the owner sends it again.
    if (!built_in && owner_.heap->hung_plug_ins() != earlier_hangs_) throw agents::Interrupted();
    start_bytes_ = kAgentBytes + (built_in ? agents::query_start_bytes(arguments_.size())
                                           : arguments_.size() * kDecoding);
    short_of_memory_ = !may_hold(0);
    if (short_of_memory_) return;
    agent_ = agents_.start(name_, arguments_);
    is_launched_ = agents_.is_launched(name_);
    // NOLINTNEXTLINE(*-static-cast-downcast): a plug-in may have no type information.
    if (agents_.is_selective(name_))
      selective_ = static_cast<agents::SelectiveAgent*>(agent_.get());
  }

  /// It may find the agent short of memory.
  bool is_busy() {
    using Readiness = agents::SelectiveAgent::Readiness;
    if (selective_ == nullptr) return false;
    const Readiness readiness =
        selective_->wait([this](std::size_t bytes) { return may_hold(bytes); });
    short_of_memory_ = readiness == Readiness::kShortOfMemory;
    return readiness == Readiness::kBusy;
  }

  /// Whether the agent may hold so much in all. What has been charged stays so, even if not.
  bool may_hold(std::size_t agent_bytes) {
    const std::size_t bytes = start_bytes_ + joined_bytes_ + agent_bytes;
    if (bytes <= charged_bytes_) return true;
    wanted_bytes_ = bytes;
    std::size_t more = bytes - charged_bytes_;
    more += -more % kAgentBytes;
    MemoryBudget& budget = owner_.heap->store().budget();
    // Many small steps must leave as much for others as one large one does.
    if (bytes > kLargeBufferBytes && !budget.has_room(more + kSmallBuffersBytes)) return false;
    std::optional<MemoryBudget::Charge> charge = budget.try_charge(more);
    if (!charge) return false;
    charges_.push_back(std::move(*charge));
    charged_bytes_ += more;
    return true;
  }

  /// A plug-in may keep all of a value that it is fed, and copies its result to grow or finish it.
  bool plug_in_may_take(std::size_t value_bytes) {
    return may_hold(value_bytes + 2 * std::min(agent_->result_bytes(), kMaxResultBytes));
  }

  bool page_full() const {
    return fed_bytes_ >= kPageInputBytes || agent_->result_bytes() >= agents::kPageResultBytes;
  }

  bool finished() const {
    if (!keys_.empty()) {
      return next_key_ == keys_.size() ||
             (key_page_bytes_ != 0 && next_key_ > 0 && agent_->result_bytes() >= key_page_bytes_);
    }
    return walk_.ended() || (fed_bytes_ > 0 && page_full() && walk_.can_stop());
  }

  std::optional<std::uint64_t> cursor() const {
    if (keys_.empty()) return walk_.cursor();
    return next_key_ < keys_.size() ? std::optional(next_key_) : std::nullopt;
  }

  std::optional<ReplyFrame> begin_finish() {
    is_finishing_ = true;
    if (selective_ != nullptr) selective_->begin_finish();
    if (is_busy()) return std::nullopt;
    return short_of_memory_ ? ReplyFrame(no_space()) : finish();
  }

  ReplyFrame finish() {
    std::exchange(value_, {});  // Frees its copy.
    joined_bytes_ = 0;
    if (selective_ == nullptr && !plug_in_may_take(0)) {
      return no_space();
    }
    std::string result = std::exchange(agent_, nullptr)->finish();
    if (result.size() > kMaxResultBytes) return too_large();

    const protocol::AgentResult empty{.next_hash = cursor()};
    std::string head = encode_reply(id_, empty);
    const std::size_t length_at = head.size() - protocol::encode(empty).size();
    protocol::store(&head[length_at], static_cast<std::uint32_t>(result.size()));
    const std::string tail = head.substr(length_at + sizeof(std::uint32_t));
    head.resize(head.size() - tail.size());

    const std::size_t bytes = head.size() + result.size() + tail.size();
    ReplyFrame frame;
    if (bytes <= result.capacity() && result.capacity() <= charged_bytes_) {
      frame.bytes() = std::move(result.insert(0, head).append(tail));
    } else if (may_hold(2 * bytes)) {
      frame.bytes().reserve(bytes);
      frame.bytes().append(head).append(result).append(tail);
    } else {
      return no_space();
    }
    frame.charges() = std::move(charges_);
    return frame;
  }

  std::string no_space() const {
    const MemoryBudget& budget = owner_.heap->store().budget();
    const bool fits_alone =
        budget.held_bytes() + wanted_bytes_ + kAgentBytes + kSmallBuffersBytes <=
        budget.plan().counted_bytes;
    return encode_refusal(
        id_, DataStatus::kNoSpace,
        fits_alone || agents::is_built_in(name_) ? "" : protocol::kNoRoomForAgentReason);
  }

  std::string too_large() const {
    return encode_refusal(id_, DataStatus::kBadRequest,
                          "the agent's result is over 64 MiB: name fewer objects in one call");
  }

  void feed_scanned(Table* table) {
    walk_.step(table, [this, table](const HashedObject& found) {
      if (!table->blocks_listing(found)) return feed(found.hash, *found.object) && !page_full();
      met_stray_ = !walk_.end_before(found);
      return false;
    });
  }

  void feed_named(Table* table) {
    if (table == nullptr) next_key_ = keys_.size();
    for (const std::uint64_t limit = fed_bytes_ + kSliceBytes;
         next_key_ < keys_.size() && fed_bytes_ < limit; fed_bytes_ += kBytesPerObject) {
      if (next_key_ + 1 >= hashes_.size()) look_ahead(*table);
      const std::size_t key = next_key_++;
      if (next_key_ < keys_.size()) prefetch_value(*table, next_key_);
      const Object* object = find_to_read(lane_, *table, hashes_[key], keys_[key]);
      met_stray_ = object != nullptr && object->key() != keys_[key];
      if (met_stray_) return;
      if (object == nullptr) continue;
      object = lane_.load(*object, Access::kAlone);
      if (object == nullptr) return await_values(*table);
      if (!feed(hashes_[key], *object)) return;
    }
  }

  /// Steps back, and asks flash for all that has been looked ahead at.
  void await_values(const Table& table) {
    for (prefetched_ = std::max(prefetched_, next_key_--); prefetched_ < hashes_.size();
         ++prefetched_) {
      const Object* object = table.find(hashes_[prefetched_], keys_[prefetched_]);
      if (object != nullptr && !lane_.prefetch(*object, Access::kAlone)) return;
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
    if (object == nullptr || object->value_bytes() > kMaxChunkBytes || object->spilled()) return;
    describe(hashes_[key], *object, value_);
    if (selective_ != nullptr) return selective_->prefetch(value_);
    object->visit_value([](std::string_view part) { prefetch_bytes(part.data(), part.size()); });
  }

  bool feed(std::uint64_t hash, const Object& object) {
    if (object.erased()) return true;
    describe(hash, object, value_);
    try {
      short_of_memory_ = !feed_value(object.key());
    } catch (const agents::CorruptValue&) {
      corrupt_key_ = object.key();
      return false;
    }
    fed_bytes_ += value_.size() + (is_launched_ ? kBytesPerRoundTrip : kBytesPerObject);
    if (short_of_memory_ || is_busy()) return false;
    return !short_of_memory_;
  }

  /// False if there is no memory for it.
  bool feed_value(std::string_view key) {
    if (selective_ != nullptr) {
      joined_bytes_ = std::max(joined_bytes_,
                               std::min(value_.size(), agents::SelectiveAgent::kMostJoinedBytes));
      return selective_->feed_stored(key, value_,
                                     [this](std::size_t bytes) { return may_hold(bytes); });
    }
    joined_bytes_ = std::max(joined_bytes_, value_.size());
    if (!plug_in_may_take(value_.size())) return false;
    agent_->feed(key, value_.whole());
    return true;
  }

  Lane& lane_;
  std::uint64_t id_;
  Owner owner_;
  const agents::Registry& agents_;
  protocol::ShardIndex shard_;
  protocol::ContainerId container_;
  std::string name_;
  std::string arguments_;
  std::vector<std::string> keys_;
  std::uint64_t key_page_bytes_;  // If not zero, a call with keys ends at a result this large.
  std::optional<Pulled> pulled_;
  std::uint32_t earlier_hangs_;
  Walk walk_;

  std::vector<MemoryBudget::Charge> charges_;
  std::size_t charged_bytes_ = 0;
  std::size_t wanted_bytes_ = 0;
  std::size_t start_bytes_ = 0;
  std::unique_ptr<Agent> agent_;
  agents::SelectiveAgent* selective_ = nullptr;  // The same agent, if it is of that kind.
  std::size_t next_key_ = 0;
  std::size_t prefetched_ = 0;
  std::vector<std::uint64_t> hashes_;  // Of the keys that have been looked ahead at.
  std::uint64_t fed_bytes_ = 0;
  agents::StoredValue value_;
  std::size_t joined_bytes_ = 0;  // `value_` may keep a copy of that size.
  bool short_of_memory_ = false;
  bool is_launched_ = false;
  bool is_finishing_ = false;
  bool met_stray_ = false;
  std::optional<std::string> corrupt_key_;
};

}  // namespace

std::unique_ptr<Job> make_agent_job(Lane& lane, std::uint64_t id, Owner owner,
                                    const protocol::CallAgent& request,
                                    const std::optional<Pulled>& pulled,
                                    const agents::Registry& agents) {
  return std::make_unique<AgentJob>(lane, id, std::move(owner), request, pulled, agents);
}

}  // namespace farheap::server
