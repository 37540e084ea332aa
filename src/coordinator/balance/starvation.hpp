// Finds a server that keeps losing its cores, in stops too short for any owner to call it slow.
//
// The verdict is relative: when the servers' machines are all overloaded, it blames none.
#pragma once

#include <map>

#include "coordinator/state/catalog.hpp"

namespace farheap::coordinator {

class StarvationWatch {
 public:
  /// Returns whether the server has been starved for a second, and the others have not.
  bool note(ServerId server, const protocol::LoadReport& load, Instant now);
  /// Whether its workers have had their cores, and have spent nearly all of that time on requests.
  bool is_saturated(const Server& server, Instant now) const;

 private:
  struct Report {
    Instant at;
    double starved_share = 0;
    Streak starved;
    Streak ever_starved;  // Unlike that, a sound report does not end it.
  };

  std::map<ServerId, Report> reports_;
};

}  // namespace farheap::coordinator
