// The fetches that one thread starts, sends and takes the answers to by itself.
//
// Each has its key's slot in the index, as any fetch does, which proves that its answer is still
// the newest value. It leaves `Hold::kOwn` once, in one atomic step:
//
//   kLost       Whoever else wants the object takes the slot, so this thread holds nobody up.
//   kShared     It is late or odd, or its answer is to become an entry. The fetcher does the rest.
//   kBeingRead  The object is not worth keeping, and is read on the reply. Only then do others
//   wait.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <deque>
#include <span>
#include <string_view>
#include <vector>

#include "client/reader/direct_reader.hpp"
#include "runtime/fetch_pool.hpp"
#include "runtime/memory/admission.hpp"
#include "runtime/partitions/turn.hpp"
#include "runtime/tasks/watch.hpp"

namespace farheap::runtime {

class Fetcher;
class Store;

/// For one thread at a time.
class OwnFetches final : private client::DirectSink {
 public:
  using Place = std::uint16_t;
  static constexpr Place kNowhere = UINT16_MAX;

  struct Started {
    /// Of a new fetch. It will come either to `take_ended` or to `at_hand`.
    Place place = kNowhere;
    /// Set instead if one of these is already fetching the object.
    Watch watch;
  };
  /// An answer that is not to become an entry.
  struct AtHand {
    Place place;
    std::span<char> value;
  };

  explicit OwnFetches(CoreSpace& space);
  ~OwnFetches() override;

  /// Around a turn's calls of `try_start`.
  void begin_starts();
  void end_starts();
  /// An empty result means that the fetcher must be asked. With `may_pass`, the caller only reads.
  Started try_start(std::string_view key, std::uint64_t hash, bool may_pass, Instant now);
  /// A stage of a turn: takes in replies, and sends. True if any fetch has moved on.
  bool exchange(const Turn& turn) { return direct_.exchange(turn.now, turn.is_idle); }
  bool take_due_replies() { return direct_.take_due_replies(Clock::now()); }
  const client::DirectReader& reader() const { return direct_; }
  std::size_t places() const { return fetches_.size(); }

  /// Calls `each` with the places of those whose objects are worth looking for again.
  void take_ended(auto each) {
    for (const Place place : ended_) {
      each(place);
      recycle(place);
    }
    ended_.clear();
  }

  /// Each must be given to `end_reading` or to `give_up`, the last one first.
  std::span<const AtHand> at_hand() const { return at_hand_; }
  std::string_view key_at(Place place) const { return fetches_[place]->key; }
  /// False if the value is no longer known to be the newest.
  bool try_begin_reading();
  void end_reading();
  void give_up();

 private:
  struct alignas(kCacheLineBytes) Line {
    std::array<char, kCacheLineBytes> bytes;
  };

  bool try_find_free();
  bool try_keep_at_hand(Fetch& fetch, std::string_view value);
  void withdraw(Fetch& fetch);
  void recycle(Place place);

  void expect(std::span<client::Read* const> reads) override;
  void answered(std::span<const client::Answer> answers, Instant now) override;
  bool try_share(client::Read& read) override;

  CoreSpace& space_;
  Fetcher& fetcher_;
  Store& store_;
  FetchPool& pool_;
  std::deque<FetchPool::Loan> loans_;
  /// By place.
  std::vector<Fetch*> fetches_;
  /// The last has been used most lately.
  std::vector<Fetch*> free_;
  /// Those that the fetcher may still be using.
  std::vector<Place> shared_;
  std::vector<Place> ended_;
  std::vector<AtHand> at_hand_;
  std::vector<Line> values_;
  std::size_t used_lines_ = 0;
  std::vector<client::Answer> staying_;
  std::uint32_t thread_number_ = 0;
  std::uint64_t misses_ = 0;
  Admission::Tally passed_;
  /// What `direct_` was last aimed by.
  std::array<std::uint64_t, 3> aimed_by_{};
  client::DirectReader direct_;
};

}  // namespace farheap::runtime
