// Feeds an agent the objects that a call names, or one page of a scan, verifying each first.
#include <exception>
#include <vector>

#include "protocol/checksum.hpp"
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

class AgentJob final : public Job {
 public:
  AgentJob(std::uint64_t id, Owner owner, const protocol::CallAgent& request,
           const agents::Registry& agents)
      : id_(id),
        owner_(std::move(owner)),
        agents_(agents),
        shard_(request.shard),
        container_(request.container),
        name_(request.agent),
        arguments_(request.arguments),
        keys_(request.keys.begin(), request.keys.end()),
        walk_(request.from_hash) {}

  std::optional<std::string> step() override {
    const auto [status, table] = find_readable(owner_, shard_, container_);
    if (status != DataStatus::kOk) return encode_refusal(id_, status);
    try {
      if (!agent_) agent_ = agents_.start(name_, arguments_);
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
  bool page_full() const {
    return fed_bytes_ >= kPageInputBytes || agent_->result_bytes() >= agents::kPageResultBytes;
  }

  bool finished() const {
    if (!keys_.empty()) return next_key_ == keys_.size();
    return !walk_.cursor() || (fed_bytes_ > 0 && page_full() && walk_.can_stop());
  }

  std::string finish() {
    const std::string result = agent_->finish();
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
      const std::string& key = keys_[next_key_++];
      const std::uint64_t hash = table->hash_of(key);
      if (protocol::shard_of(hash, owner_.heap->shard_count()) != shard_) {
        throw InvalidArgument("an agent call names a key of another shard");
      }
      const Object* object = table->find(hash, key);
      if (object != nullptr && !feed(hash, *object)) return;
    }
  }

  bool feed(std::uint64_t hash, const Object& object) {
    if (object.erased()) return true;
    const std::string_view value = object.value(gathered_);
    if (protocol::object_checksum(hash, value) != object.checksum()) {
      corrupt_key_ = object.key();
      return false;
    }
    agent_->feed(object.key(), value);
    fed_bytes_ += value.size() + kBytesPerObject;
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
  Walk walk_;

  std::unique_ptr<Agent> agent_;
  std::size_t next_key_ = 0;
  std::uint64_t fed_bytes_ = 0;
  std::string gathered_;
  std::optional<std::string> corrupt_key_;
};

}  // namespace

std::unique_ptr<Job> make_agent_job(std::uint64_t id, Owner owner,
                                    const protocol::CallAgent& request,
                                    const agents::Registry& agents) {
  return std::make_unique<AgentJob>(id, std::move(owner), request, agents);
}

}  // namespace farheap::server
