#include "runtime/api/reading.hpp"

#include <atomic>
#include <exception>
#include <filesystem>
#include <mutex>
#include <string>

#include "base/random_id.hpp"
#include "client/pool_access.hpp"
#include "farheap/errors.hpp"
#include "protocol/unfinished_name.hpp"
#include "runtime/catalog/catalog.hpp"
#include "runtime/formats/object_keys.hpp"
#include "runtime/interface/pending.hpp"
#include "transport/credentials.hpp"

namespace farheap::runtime {
namespace {

std::string absolute_path(const std::string& file) {
  std::error_code no_current_folder;
  const std::filesystem::path path = std::filesystem::absolute(file, no_current_folder);
  return no_current_folder ? file : path.string();
}

}  // namespace

/// Notices when the thread that answers the leader has not run.
class Reading::Pauses {
 public:
  static constexpr Duration kTickInterval = std::chrono::milliseconds(100);

  void tick() {
    if (is_late()) has_paused_ = true;
    last_tick_ = Clock::now();
  }
  /// Whether there has been one since the last call.
  bool take() {
    const bool is_paused = is_late();
    return has_paused_.exchange(false) || is_paused;
  }

 private:
  /// The least `owner_timeout` that a pool can have.
  static constexpr Duration kShortestPause = std::chrono::milliseconds(250);

  bool is_late() const { return Clock::now() - last_tick_.load() >= kShortestPause; }

  std::atomic<Instant> last_tick_{Clock::now()};
  std::atomic<bool> has_paused_{false};
};

Reading::Reading(const HeapOptions& options)
    : options_{.pool = client::pool_or_default(options.pool),
               .key_file = options.key_file,
               .timeout = options.timeout,
               .runtime = options.runtime,
               .metrics_listen = options.metrics_listen,
               .scratch_key_file = absolute_path(options.scratch_key_file)} {
  client::coordinators_in(options_.pool);  // With neither pool nor key, say so of the pool.
  options_.key_file =
      absolute_path(options.key_file.empty() ? transport::default_key_file() : options.key_file);
}

ObjectSpace Reading::lend_temporary() {
  const std::lock_guard lock(mutex_);
  if (has_ended_) throw UsageError("this published heap has been closed");
  try {
    if (scratch_ && pauses_->take()) confirm_scratch();
    if (scratch_) return scratch_->temporary_space();
  } catch (const Fenced&) {
    destroy_scratch();  // This process was silent for too long.
  }
  pauses_ = std::make_shared<Pauses>();
  const ObjectSpace objects = scratch_.emplace(make_scratch()).objects();
  unwrap(objects).heap().session().repeat(Pauses::kTickInterval,
                                          [pauses = pauses_] { pauses->tick(); });
  return scratch_->temporary_space();
}

// Throws `Fenced` if the pool has removed it.
void Reading::confirm_scratch() try {
  const Pending<std::uint64_t> counted;
  unwrap(scratch_->objects()).heap().session().count(kObjectsContainer, counted.callback());
  counted.take();
} catch (const DataLost&) {  // NOLINT(bugprone-empty-catch): that is an answer too.
}

Heap Reading::make_scratch() const try {
  HeapOptions options = options_;
  options.metrics_listen.clear();
  if (!options.scratch_key_file.empty()) options.key_file = options.scratch_key_file;
  return Heap::open(protocol::unfinished_name(random_id()), options);
} catch (const AccessDenied& refusal) {
  throw AccessDenied(std::string("a reader's temporaries need a tenant's key, in "
                                 "HeapOptions::scratch_key_file: ") +
                     refusal.what());
}

void Reading::end() noexcept {
  const std::lock_guard lock(mutex_);
  has_ended_ = true;
  destroy_scratch();
}

void Reading::destroy_scratch() noexcept {
  try {
    if (scratch_) scratch_->destroy();
  } catch (const std::exception&) {  // NOLINT(bugprone-empty-catch): the pool removes it instead.
  }
  scratch_.reset();
}

bool read_alike(const OpenHeap& one, const OpenHeap& other) {
  const auto key_of = [](const OpenHeap& heap) {
    return dynamic_cast<const Reading&>(*heap.catalog().lender()).options().key_file;
  };
  return key_of(one) == key_of(other) && one.timeout() == other.timeout() &&
         &one.budget() == &other.budget();
}

}  // namespace farheap::runtime
