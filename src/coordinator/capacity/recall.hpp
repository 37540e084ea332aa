// Asks owners for the credit that they are not using, when an allocation lacks it.
//
// It only asks. Servers take nothing back from a connected owner, so a charge is always covered.
#pragma once

#include <set>
#include <string>

#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class Recall {
 public:
  explicit Recall(Pool& pool) : pool_(pool) {}

  /// These take effect in the next round, and once only.
  void from_every_heap() { every_heap_ = true; }
  void from_tenant(const std::string& tenant) { tenants_.insert(tenant); }
  void from_server(ServerId server) { servers_.insert(server); }
  void tick();

 private:
  bool concerns(const Heap& heap) const;

  Pool& pool_;
  bool every_heap_ = false;
  std::set<std::string> tenants_;
  std::set<ServerId> servers_;
  Instant due_at_;
};

}  // namespace farheap::coordinator
