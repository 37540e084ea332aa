// Decides whether a new leader's catalog can be trusted, since etcd may have come back old.
//
// The witnesses show which roll is the newest. If etcd has that one, it lacks nothing that was ever
// acted on. If not, or if too few of them are left to tell, the pool waits for an operator
// (state/doubt.hpp). The catalog is then rebuilt from the servers until it matches that roll.
// Should it never match, all that may hold records must be heard or given up.
#pragma once

#include <cstdint>
#include <optional>
#include <string>

#include "coordinator/state/pool.hpp"
#include "coordinator/state/witnesses.hpp"

namespace farheap::coordinator {

struct Wait {
  std::string reason;
  ServerList servers;  // Those that it is for, if any.
};

struct CatalogCheck {
  Pool& pool;
  std::uint64_t term;            // Only servers that follow it count.
  const protocol::Roll& stored;  // In etcd, with the witnesses alone.
  const protocol::Roll& heard;   // The newest that a server has shown.
  const ServerList& noted;       // On the newest roll that this coordinator ever saw.
  std::uint64_t noted_number;    // Of the last roll on which it saw the servers change.

  bool etcd_went_back() const { return heard.number > stored.number; }
  const protocol::Roll& newest() const { return etcd_went_back() ? heard : stored; }
  /// Whether etcd and every server that is heard are behind the note.
  bool is_behind_note() const { return newest().number < noted_number; }
  /// Whether a server, the note or etcd's own records show that it has lost something.
  bool is_etcd_behind() const;
  /// The servers that are known of, and not heard.
  ServerList missing() const;
  /// Whether the catalog has weighed every record of the servers that are heard.
  bool has_heard_out_running_servers() const;
  /// Those of the servers that may hold a record which the catalog lacks.
  ServerList unaccounted(ServerList servers) const;
  /// Once there is no reason to wait: the servers that it has gone on without.
  ServerList missed() const;
  /// Whether too few witnesses have answered to show every rollback.
  bool may_have_missed_a_rollback() const;
  /// Whether `heard` is sure to be as new as any roll on which a leader has gone on.
  bool has_heard_last_published_roll() const;
  /// Whether too few witnesses took etcd's roll for its leader to have gone on.
  bool last_roll_is_unpublished() const;
  /// Whether the catalog has just the records that etcd had at the newest roll.
  bool catalog_matches() const;

  /// Why the catalog cannot be trusted yet, if it cannot. Hearing every server is slow, so without
  /// `thorough` the reason may be only that this has yet to be done.
  std::optional<Wait> reason_to_wait(bool thorough) const;
  /// Whether nothing shows that the pool has ever had a server.
  bool looks_new() const;
};

/// Keeps servers on the roster and under watch, so that they are found dead or can be forgotten.
void keep_watching(Pool& pool, const ServerList& servers);

/// Says whom the pool is waiting for, and by which command an operator can give them up.
std::string describe_wait(const std::string& cause, const ServerList& servers,
                          const std::string& command);
std::string describe_wait_for_recovery(const Recovery& recovery);

}  // namespace farheap::coordinator
