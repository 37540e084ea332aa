// Goes through a container's objects in the pool, a page at a time, with a few pages on their way.
// Pages bypass the resident set. An object that has changed since its page was asked for is read
// again. While nearly all objects turn out to be resident, pages leave the values out. If the
// caller keeps fetching the objects that it is given, as it must to change them, they are fetched
// ahead.
//
// While a container is wholly resident, its keys come from the index instead. If a shard is lost,
// it goes through all the others before it throws.
#pragma once

#include <deque>
#include <exception>
#include <memory>
#include <string>
#include <string_view>

#include "client/heap_session.hpp"
#include "runtime/heap/kept_page.hpp"
#include "runtime/heap/page_sizes.hpp"
#include "runtime/heap/resident_keys.hpp"
#include "runtime/interface/departures.hpp"
#include "runtime/interface/pending.hpp"

namespace farheap::runtime {

class CoreSpace;

class Scan {
 public:
  /// `keep_alive` is whatever the space's life depends on.
  Scan(CoreSpace& space, bool keys_only, std::shared_ptr<void> keep_alive = nullptr);

  bool next();
  std::string_view key() const { return key_; }
  std::string_view value() const { return value_; }
  bool still_exists() const;
  bool confirm(std::string_view value);

 private:
  /// How things stood when a page was asked for.
  struct Age {
    /// The whole page is up to date for as long as the space stays at this version.
    std::optional<std::uint64_t> version;
    Instant moment;
  };
  struct Asked {
    client::ScanRequest request;
    /// Empty if the request waits for its turn.
    std::optional<Pending<KeptPage>> page;
    /// Empty if it leaves the values out.
    std::optional<Age> age;
  };

  bool next_resident();
  void ask(client::ScanRequest request);
  Pending<KeptPage> send(Asked& asked, PageKeeper::Purpose purpose);
  KeptPage receive(Asked& asked);
  bool turn_page();
  bool take(const client::ScannedObject& object);
  bool is_current(std::string_view remote_key) const;
  void prefetch_rest();
  void note_seen(bool resident);
  void note_callers_use();
  std::uint64_t misses() const;

  CoreSpace& space_;
  const bool keys_only_;
  bool repeats_ = false;
  std::shared_ptr<void> keep_alive_;
  ResidentKeys resident_keys_;
  PageSizes sizes_;
  bool uses_pool_ = false;
  protocol::ShardIndex next_shard_ = 0;
  std::shared_ptr<Departures> departures_;
  std::deque<Asked> asked_;
  std::exception_ptr loss_;
  /// Rises with each resident object, and falls faster with each remote one.
  int residency_ = 0;
  /// Rises with each object that the caller fetches, and falls slowly with each that it does not.
  int habit_ = 0;
  int habit_objects_left_ = 0;
  /// Set while the caller has an object that was remote.
  std::optional<std::uint64_t> misses_before_caller_;

  KeptPage page_;
  std::size_t position_ = 0;
  std::size_t prefetched_ = 0;
  /// Empty if the page's values cannot be used.
  std::optional<Age> page_age_;
  std::string_view key_;
  std::string_view value_;
  std::string newer_value_;
};

}  // namespace farheap::runtime
