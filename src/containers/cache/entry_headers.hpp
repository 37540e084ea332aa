// Gets at a cache's entries for the calls that need only an entry's header and size.
//
// Where entries are large, it asks a server for just those. Whenever that does not work at once, it
// fetches the entry, so failures are met and reported as by any other miss. Thread-safe.
#pragma once

#include <absl/container/flat_hash_map.h>

#include <deque>
#include <functional>
#include <memory>
#include <optional>
#include <span>
#include <string_view>

#include "containers/cache/cache_entry.hpp"
#include "farheap/task.hpp"
#include "runtime/interface/departures.hpp"
#include "runtime/interface/headroom.hpp"

namespace farheap::containers {

struct EntryOutline {
  /// With the header. Zero if there is no entry.
  std::uint64_t stored_bytes = 0;
  EntryHeader header;

  static EntryOutline of(std::string_view entry) {
    return entry.empty() ? EntryOutline() : EntryOutline{entry.size(), EntryHeader::of(entry)};
  }
  bool exists() const { return stored_bytes != 0; }
};

/// An entry under a write pin. Its value may have stayed in the pool.
class HeldEntry {
 public:
  HeldEntry() = default;
  explicit HeldEntry(WritePin pin, std::optional<EntryOutline> unread = std::nullopt)
      : pin_(std::move(pin)), unread_(unread) {}
  HeldEntry(HeldEntry&& other) noexcept { *this = std::move(other); }
  HeldEntry& operator=(HeldEntry&& other) noexcept;
  ~HeldEntry() { reset(); }

  bool is_unread() const { return unread_.has_value(); }
  bool exists() const { return outline().exists(); }
  EntryHeader header() const { return outline().header; }
  std::size_t stored_bytes() const { return outline().stored_bytes; }
  /// It shows no value while that is unread.
  WritePin& pin() { return pin_; }

  /// Keeps the header, and perhaps not the value. False if `headroom` has to wait.
  bool try_resize(runtime::Headroom& headroom);
  void erase();
  void reset() noexcept;

 private:
  EntryOutline outline() const { return unread_ ? *unread_ : EntryOutline::of(pin_.view()); }

  WritePin pin_;
  std::optional<EntryOutline> unread_;
};

class EntryHeaders {
 public:
  EntryHeaders(runtime::Space& space, std::function<bool()> are_large)
      : space_(space), are_large_(std::move(are_large)) {}

  /// Starts getting what the other two need.
  void look_ahead(std::span<const std::string_view> keys, Access access);
  EntryOutline read(std::string_view key);
  HeldEntry hold(std::string_view key, Access access = Access::kNormal);

 private:
  struct Question;

  bool should_ask();
  std::shared_ptr<Question> ask(std::string_view key);
  bool is_current(const Question& question) const;
  std::optional<EntryOutline> await(const std::shared_ptr<Question>& question);

  runtime::Space& space_;
  std::function<bool()> are_large_;
  /// Guards the rest, and is never held while waiting.
  Mutex mutex_;
  /// Set before the first question, and never again.
  std::shared_ptr<runtime::Departures> departures_;
  /// The newest questions. The map's keys are views of theirs.
  std::deque<std::shared_ptr<Question>> asked_;
  absl::flat_hash_map<std::string_view, std::shared_ptr<Question>> by_key_;
  /// Nothing is asked until this one has its answer, or for a while after one has failed.
  std::shared_ptr<Question> overdue_;
  Instant resume_at_ = Instant::min();
};

}  // namespace farheap::containers
