// Where one heap's copies lie, and where they belong.
//
// In each role a heap has a width, and its home is that many servers: those with the most copies.
// A copy anywhere else is a stray. A move to a home server never makes more strays.
#pragma once

#include <array>
#include <cstdint>
#include <map>

#include "coordinator/placement/fullness.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

enum class Role : std::uint8_t { kPreferred, kSecond };

Role role_of(const protocol::Shard& shard, ServerId server);

/// Over how many servers a heap's copies of each role lie, unless it is large.
struct Widths {
  static Widths of(const Pool& pool, std::uint32_t asked_read_width);

  std::size_t read = 0;
  std::size_t scatter = 0;
  /// With flash, only preferred copies take much memory. So a heap has as many servers as without,
  /// but each has both roles.
  bool shares_roles = false;
};

/// Counts only servers that take shards. A shard that is moving counts where it will end up.
class HeapSpread {
 public:
  HeapSpread(const Pool& pool, const Heap& heap, const PoolFullness& fullness);

  std::size_t width(Role role) const { return of(role).width; }
  /// How many copies each server has in the role.
  const std::map<ServerId, std::size_t>& copies(Role role) const { return of(role).copies; }
  bool is_home(ServerId server, Role role) const;
  /// Whether the server has half as many copies again as an even split would give it.
  bool is_overweight(ServerId server, Role role) const;
  /// Whether the role lies on fewer servers than its width, so that any other may become a home.
  bool has_vacancy(Role role) const { return copies(role).size() < width(role); }
  bool has_strays(Role role) const { return copies(role).size() > width(role); }

  void note_move(Role role, ServerId from, ServerId to);

 private:
  struct InRole {
    std::size_t width = 0;
    std::map<ServerId, std::size_t> copies;
  };

  const InRole& of(Role role) const { return roles_[static_cast<std::size_t>(role)]; }

  std::size_t shard_count_;
  std::array<InRole, 2> roles_;
};

}  // namespace farheap::coordinator
