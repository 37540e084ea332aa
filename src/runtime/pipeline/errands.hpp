// The visits that have come to one pipeline, from itself or from others.
//
// Each stage works on all of them, so that their cache misses overlap. Nothing here waits: a visit
// is put off until its object is there and free, or goes back to its sender.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <memory>
#include <span>
#include <string>
#include <string_view>
#include <vector>

#include "farheap/detail/pipeline_core.hpp"
#include "runtime/memory/dirty_map.hpp"
#include "runtime/memory/index.hpp"
#include "runtime/partitions/turn.hpp"
#include "runtime/pipeline/circle.hpp"
#include "runtime/pipeline/errand.hpp"
#include "runtime/pipeline/parked_visits.hpp"
#include "runtime/pipeline/ring.hpp"

namespace farheap::runtime {

class CoreSpace;
class PinTable;

class Errands {
 public:
  Errands(CoreSpace& space, const Circle::Membership& membership, const detail::VisitorCalls& calls,
          ThreadHazards& thread);
  Errands(const Errands&) = delete;
  Errands& operator=(const Errands&) = delete;
  ~Errands();

  /// Takes in what has been sent, and starts to load its buckets.
  void collect();
  /// Sends reads, and takes up the visits whose fetches have ended. True if a reply came.
  bool exchange(const Turn& turn) { return parked_.exchange(turn, ready_); }
  bool take_due_replies() { return parked_.take_due_replies(ready_); }
  /// Runs all that it can, and starts the fetches of the rest. True if it did either.
  bool serve(const Turn& turn);
  /// Starts to load what the next `collect` will read.
  void expect_more() const;

 private:
  /// This end of a sender's ring.
  struct Inlet {
    VisitRing* ring = nullptr;
    VisitNumber last_taken = 0;
    std::uint64_t outcomes_told = 0;
  };
  struct Outcome {
    Outcome(VisitRing& its_ring, std::uint64_t its_position, std::uint64_t its_label,
            std::uint64_t its_note)
        : ring(&its_ring), position(its_position), label(its_label), note(its_note) {}

    VisitRing* ring;
    std::uint64_t position;
    std::uint64_t label;
    std::uint64_t note;
  };
  struct Found {
    Errand* errand;
    const Index::Slot* slot;
    std::uint64_t content;
  };

  void open_inlets(std::uint64_t senders);
  void collect_from(MemberIndex from);
  /// Lets the visitor start to load its own data.
  void hint(const Errand& errand) const;
  /// Fills `hits_` and `misses_`, and returns how many hit.
  std::size_t sort_out();
  void start_loading(std::span<const Found> hits) const;
  /// These two return whether any visit got further.
  bool run_all(std::span<const Found> hits, const Turn& turn);
  template <bool kWrites>
  bool run(const Found& found, const Turn& turn);
  /// The next five take a claimed visit.
  bool is_entry_of(const Errand& errand, const Entry& entry) const;
  /// Protects its entry, or else starts its fetch.
  Entry* find_again(Errand& errand, const Turn& turn);
  /// Ends the pin. The visit is put off if what is in its way `may_pass`, and is otherwise
  /// returned.
  bool give_up_update(const Errand& errand, std::uint32_t pin);
  bool put_off(const Errand& errand);
  VisitStage visit(Errand& errand, Entry& entry, std::uint32_t pin, bool writes);
  /// For the one whose visitor has called `exit`.
  void abandon(Errand& errand);
  void end(const Errand& errand, VisitStage stage);
  void send_outcomes();
  /// One with a long key must be claimed, and stays so until its fetch is started.
  void want(Errand& errand);
  void run_readings();

  CoreSpace& space_;
  const Index& index_;
  const DirtyMap& dirty_;
  Circle& circle_;
  const MemberIndex own_;
  const detail::VisitorCalls& calls_;
  /// A table of its own, so that the thread's guards count as another holder's.
  const std::shared_ptr<PinTable> pins_;
  std::vector<Errand> ready_;
  std::vector<Errand> put_off_;
  ParkedVisits parked_{space_};
  std::vector<Found> hits_;
  std::vector<Errand*> misses_;
  /// A bit for each member whose inlet is open.
  std::uint64_t senders_ = 0;
  std::array<Inlet, Circle::kMostMembers> inlets_;
  /// Those that are not yet sent.
  std::vector<Outcome> outcomes_;
  std::string old_value_;
  /// The last hit whose visitor was called.
  Errand* running_ = nullptr;
  /// Those of this turn.
  std::uint64_t accesses_ = 0;
};

}  // namespace farheap::runtime
