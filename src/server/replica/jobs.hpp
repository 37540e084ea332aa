// Requests that take long: each runs in slices of a few microseconds, between reads.
//
// A job holds no pointer into the store from one slice to the next, and checks in each that it
// may still read the copy.
#pragma once

#include <memory>
#include <optional>
#include <string>

#include "agents/registry.hpp"
#include "protocol/server_control.hpp"
#include "server/replica/heap_copy.hpp"
#include "server/replica/outputs.hpp"

namespace farheap::server {

class Filler;
class Holdings;

class Job {
 public:
  explicit Job(MemoryBudget& budget) : budget_(budget) {}
  Job(const Job&) = delete;
  Job& operator=(const Job&) = delete;
  virtual ~Job() = default;

  /// Returns the reply's frame after the last slice.
  virtual std::optional<ReplyFrame> step() = 0;

 protected:
  /// Whether the job may use so much memory in all. If not, it must refuse its request.
  bool may_use(std::size_t bytes) {
    if (bytes <= charge_.bytes()) return true;
    charge_ = {};
    charge_ = budget_.try_charge(bytes).value_or(MemoryBudget::Charge());
    return charge_.bytes() != 0;
  }

 private:
  MemoryBudget& budget_;
  MemoryBudget::Charge charge_;
};

/// What a filling member has pulled for one read, which it may therefore answer.
struct Pulled {
  std::uint64_t generation = 0;
  /// A scan must stop here.
  std::optional<std::uint64_t> until_hash;
};

// Each takes a shard that is in range, and copies what it needs of the request.
std::unique_ptr<Job> make_scan_job(Lane& lane, std::uint64_t id, Owner owner,
                                   const protocol::Scan& request,
                                   const std::optional<Pulled>& pulled, std::size_t page_bytes);
std::unique_ptr<Job> make_pull_job(Holdings& holdings, Lane& lane, Outputs& outputs,
                                   std::uint64_t id, std::shared_ptr<HeapCopy> heap,
                                   const protocol::Pull& request, std::size_t page_bytes);
/// These two are null if the shard has left the request's epoch.
std::unique_ptr<Job> make_pull_job(Holdings& holdings, Lane& lane, Outputs& outputs,
                                   std::uint64_t id, std::shared_ptr<HeapCopy> heap,
                                   const protocol::PullNewer& request, std::size_t page_bytes);
std::unique_ptr<Job> make_pull_job(Holdings& holdings, Lane& lane, Outputs& outputs,
                                   std::uint64_t id, std::shared_ptr<HeapCopy> heap,
                                   const protocol::PullStretch& request, std::size_t page_bytes);
std::unique_ptr<Job> make_agent_job(Lane& lane, std::uint64_t id, Owner owner,
                                    const protocol::CallAgent& request,
                                    const std::optional<Pulled>& pulled,
                                    const agents::Registry& agents);
/// For a table that has had strays. It answers once it has found none left.
std::unique_ptr<Job> make_count_job(Lane& lane, std::uint64_t id, Owner owner,
                                    const protocol::Count& request,
                                    const std::optional<Pulled>& pulled);
/// What is said of a copy that cannot be walked.
inline protocol::Digest empty_digest(const protocol::WantDigest& want) {
  return {.heap = want.heap, .shard = want.shard, .walk = want.walk};
}
/// Its frame is an encoded `Digest`. The filler is given what it finds corrupt.
std::unique_ptr<Job> make_digest_job(Lane& lane, Filler& filler, std::shared_ptr<HeapCopy> heap,
                                     const protocol::WantDigest& request);

/// Where an owner's read of a container goes, or why it is refused.
struct Readable {
  protocol::DataStatus status = protocol::DataStatus::kOk;
  Table* table = nullptr;  // Null if the container is empty.
};

inline Readable find_readable(const Owner& owner, protocol::ShardIndex shard,
                              protocol::ContainerId container,
                              const std::optional<Pulled>& pulled) {
  if (!owner.heap->is_owner(owner.epoch)) return {protocol::DataStatus::kFenced};
  ShardCopy& copy = owner.heap->shard(shard);
  const TableMap* tables = copy.readable();
  if (tables == nullptr && pulled) {
    tables = copy.held();
    if (copy.progress().generation != pulled->generation) tables = nullptr;
  }
  if (tables == nullptr) return {protocol::DataStatus::kNotServed};
  return {.table = tables->find(container)};
}

/// Loads the objects of a page that may end early, at a value that is on its way from flash.
class LoadedRun {
 public:
  explicit LoadedRun(Lane& lane) : lane_(lane) {}

  const Object* load(const Object& object) {
    const Object* loaded = lane_.load(object, Access::kAlone);
    (loaded != nullptr ? has_any_ : has_missed_) = true;
    return loaded;
  }
  /// The page would be empty, so it must be made again later.
  bool is_blocked() const { return has_missed_ && !has_any_; }

 private:
  Lane& lane_;
  bool has_any_ = false;
  bool has_missed_ = false;
};

/// Gives a stray only if the key cannot be restored to it.
inline const Object* find_to_read(Lane& lane, Table& table, std::uint64_t hash,
                                  std::string_view key) {
  const Object* object = table.find_or_stray(hash, key);
  if (object == nullptr || object->key() == key) return object;
  table.restore_key(lane, hash, key);
  return table.find_or_stray(hash, key);
}

}  // namespace farheap::server
