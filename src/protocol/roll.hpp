// The roll, by which servers vouch for what etcd has held, and a server's rule for keeping one.
//
// To the leaders, a server is an acceptor as in Paxos: it follows the highest generation that it
// has been offered, and never gives up a roll for one with a lower number, or of another pool.
#pragma once

#include <cstdint>
#include <map>
#include <optional>
#include <string>
#include <string_view>
#include <vector>

#include "protocol/heap_record.hpp"
#include "protocol/pool_identity.hpp"

namespace farheap::protocol {

/// To a server: give it to the `RollKeeper`, and send what that then holds to every coordinator. It
/// also goes on each new link, between `Join` and the heartbeat.
struct Roll {
  /// Keys that are not listed are ignored. Leaders of 0.6 use 10, 36 and those from 2^32 on.
  enum class Note : std::uint64_t {
    kGeneration = 0,  // Rises with each term.
    kWitnesses = 2,   // This and the next have a bit for each of the first 64 servers.
    kFormerWitnesses = 4,
    kDigest = 6,           // Of the records that etcd held at this number.
    kDomainLimit = 12,     // The most that the pool may hold, so that it can lose a failure domain.
    kDown = 32,            // So many of the servers, the last ones, are not up.
    kTwoDomainLimit = 38,  // The most that it may hold, so that a repair keeps copies apart.
    kNoSleepers = 48,      // Each frozen heap waits for its own servers alone.
    kQuotasAfter = 50,  // A recovery missed any quota that was set after the roll of this number.
  };

  /// Bytes that are spread over notes: one has their size, and the even keys from `first` on have
  /// eight of them each.
  struct Attachment {
    std::uint64_t size_key = 0;
    std::uint64_t first = 0;
  };
  static constexpr Attachment kSettings{8, std::uint64_t{1} << 16};
  static constexpr Attachment kSizes{14, std::uint64_t{1} << 40};
  static constexpr Attachment kPool{16, std::uint64_t{1} << 44};
  static constexpr Attachment kForgotten{18, std::uint64_t{1} << 48};
  static constexpr Attachment kDarkDomains{22, std::uint64_t{1} << 54};
  static constexpr Attachment kFrozenHeaps{30, std::uint64_t{1} << 58};
  static constexpr Attachment kTakeovers{34, std::uint64_t{1} << 60};
  static constexpr Attachment kBriefedRuns{44, std::uint64_t{1} << 62};
  static constexpr Attachment kLeftovers{46, std::uint64_t{1} << 63};

  /// Once a pool has had a heap, a term's numbers start at its generation shifted by this, above
  /// any that an earlier term has used.
  static constexpr int kGenerationShift = 32;

  std::uint64_t term = 0;              // Random for each leader.
  std::uint64_t number = 0;            // etcd has held this number, which only rises.
  std::vector<ServerAddress> servers;  // The witnesses, then all others that may hold a record.
  std::map<Note, std::uint64_t> notes;

  /// Zero when absent.
  std::uint64_t note(Note key) const;
  /// Empty when absent.
  std::string attached(Attachment place) const;
  void attach(Attachment place, std::string_view bytes);
  std::uint64_t generation() const { return note(Note::kGeneration); }
  bool has_had_heaps() const { return (number >> kGenerationShift) > 0; }
  /// Its ID is zero before the first heap, and from a leader of 0.5 or earlier.
  PoolIdentity pool() const;
  /// Puts the roll, whoever made it, under a later leader.
  void move_to_term(std::uint64_t new_term, std::uint64_t new_generation);

  /// Disks and etcd hold it, and servers of any release hand it on. So it grows only by notes.
  static constexpr std::uint32_t kKind = 32;
  FARHEAP_FIELDS(term, number, servers, notes)
};

class RollKeeper {
 public:
  /// Returns what to ask `obeys` about the sender's later records.
  std::uint64_t offer(const Roll& roll);
  /// False for a leader that another has followed.
  bool obeys(std::uint64_t term) const { return term == 0 || (held_ && held_->term == term); }
  const std::optional<Roll>& held() const { return held_; }

 private:
  std::optional<Roll> held_;
};

}  // namespace farheap::protocol
