// The servers that a coordinator has lately turned away. Each keeps trying for as long as it runs.
#pragma once

#include <map>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "protocol/heap_record.hpp"

namespace farheap::coordinator {

class RefusedServers {
 public:
  /// Adds a line to `events` if this is news. `may_hide_heaps`: this pool's own heaps may be on it.
  void note(const protocol::ServerAddress& server, const std::string& reason, bool may_hide_heaps,
            Instant now, std::vector<std::string>& events);
  void admitted(const std::string& address) { by_address_.erase(address); }
  /// Forgets those that have stopped trying.
  void tick(Instant now);

  /// A sentence for each.
  std::vector<std::string> lines() const;
  /// That of one which may hide heaps, or null.
  const std::string* hider_of_heaps() const;

 private:
  struct Refused {
    std::string line;
    bool may_hide_heaps = false;
    Instant at;
  };

  std::map<std::string, Refused> by_address_;
};

}  // namespace farheap::coordinator
