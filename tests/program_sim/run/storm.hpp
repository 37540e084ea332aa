// Many threads on a full and dirty budget, while one server is cut off or paused.
//
// Its maps are temporaries, and each key has one thread, so a plain list says what they must hold.
// The program's other threads go on with their own calls meanwhile.
#pragma once

#include <array>
#include <cstddef>
#include <cstdint>
#include <optional>
#include <string>
#include <vector>

#include "farheap/hash_map.hpp"
#include "farheap/heap.hpp"
#include "farheap/ordered_map.hpp"
#include "program_sim/model/model.hpp"
#include "program_sim/run/faults.hpp"

namespace farheap::sim {

class Storm {
 public:
  Storm(ProgramModel& model, Faults& faults, Heap& heap, std::size_t budget_bytes);
  /// Fills its maps. False if that failed.
  bool try_gather();
  void rage();

 private:
  using Key = std::uint64_t;
  /// Flat, so that a guard pins it.
  using Page = std::array<char, 30'000>;

  void fill();
  void clear();
  void dirty_the_budget();
  void hold_ballast();
  void use_own_keys(std::size_t thread);
  void use(Key key);
  void read_hashed(std::size_t thread);
  void expect(Key key, Tag seen);
  Tag read(Key key);
  bool is_raging() const { return world_.now() < ends_at_; }
  std::uint64_t below(std::uint64_t bound);

  ProgramModel& model_;
  World& world_ = model_.world();
  Faults& faults_;
  Heap& heap_;
  const Key ballast_keys_;
  const std::size_t threads_ = world_.pick<std::size_t>({8, 32, 32, 64});
  Instant ends_at_;
  std::optional<HashMap<Key, Page>> ballast_;
  /// Even keys are in the first, and odd ones in the second.
  std::optional<HashMap<std::string, Tag>> hashed_;
  std::optional<OrderedMap<Key, Tag>> ordered_;
  std::vector<Tag> tags_;
};

}  // namespace farheap::sim
