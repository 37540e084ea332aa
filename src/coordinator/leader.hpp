// A coordinator's term as leader: it routes each message to the part that decides on it. All of it
// is thrown away when the term ends.
#pragma once

#include <map>
#include <set>
#include <string>
#include <vector>

#include "coordinator/balance/balancer.hpp"
#include "coordinator/balance/load_spreader.hpp"
#include "coordinator/balance/starvation.hpp"
#include "coordinator/capacity/allowances.hpp"
#include "coordinator/heaps/owner_watch.hpp"
#include "coordinator/heaps/takeovers.hpp"
#include "coordinator/operator/operator_desk.hpp"
#include "coordinator/repair/repair.hpp"
#include "coordinator/repair/restarts.hpp"
#include "coordinator/state/pool.hpp"

namespace farheap::coordinator {

class Leader {
 public:
  Leader(const Policy& policy, Roster& roster, Actions& actions, std::mt19937_64& random,
         const Instant& now, const RefusedServers& refused, const std::vector<StoreEntry>& entries);
  ~Leader();
  Leader(const Leader&) = delete;
  Leader& operator=(const Leader&) = delete;

  /// The roster has taken in a heartbeat that named these heaps.
  void heard(Server& server, const std::vector<HeapId>& heaps);
  void from_server(Server& server, protocol::ControlMessage message);
  void from_client(LinkId link, const std::string& tenant, const protocol::ControlMessage& message);
  void link_closed(LinkId link);
  void host_closed(LinkId link);
  /// Brings every server and the catalog into step.
  void review_servers();
  void tick();
  /// Does the work that the messages since the last call have made due.
  void settle();

  Pool& pool() { return pool_; }
  OperatorDesk& desk() { return desk_; }

 private:
  void server_changed(Server& server);
  void review_adopted_heaps();
  void store_lifeline(LinkId link, const std::string& tenant, Heap& heap,
                      const protocol::Watch& request);
  void note_owners_record(const std::string& tenant, const protocol::Ownership& owner);
  void attach_owner(Heap& heap, LinkId link);
  /// Answers the request itself, and returns null, unless the caller owns the heap.
  template <class Request>
  Heap* owned(LinkId link, const std::string& tenant, const Request& request);

  /// Null unless the server holds a copy of one of the heap's shards.
  Server* holder_of(const Heap& heap, ServerId id);

  void serve(LinkId link, const std::string& tenant, const protocol::OpenHeap& request);
  void serve(LinkId link, const std::string& tenant, const protocol::Watch& request);
  void serve(LinkId link, const std::string& tenant, const protocol::ReportUnreachable& request);
  void serve(LinkId link, const std::string& tenant, const protocol::ReportFull& request);
  void serve(LinkId link, const std::string& tenant, const protocol::ReportSlow& request);
  void serve(LinkId link, const std::string& tenant, const protocol::ReportBadPath& request);
  void serve(LinkId link, const std::string& tenant, const protocol::SetAside& request);
  void serve(LinkId link, const std::string& tenant, const protocol::SavedNothing& request);
  void serve(LinkId link, const std::string& tenant, const protocol::CloseHeap& request);
  void serve(LinkId link, const std::string& tenant, const protocol::OwnerPing& request);
  void serve(LinkId link, const std::string& tenant, const protocol::HandingOver& request);
  void serve(LinkId link, const std::string& tenant, const protocol::RequestHandover& request);
  void serve(LinkId link, const std::string& tenant, const protocol::OwnerHeartbeat& request);
  void serve(LinkId link, const std::string& tenant, const protocol::Farewell& request);
  void open(LinkId link, const std::string& tenant, const protocol::OpenHeap& request);

  Pool pool_;
  Repairer repairer_{pool_};
  Balancer balancer_{pool_};
  LoadSpreader load_spreader_{pool_};
  StarvationWatch starvation_;
  Restarts restarts_{pool_};
  Allowances allowances_{pool_, balancer_};
  OperatorDesk desk_{pool_, repairer_, allowances_};
  std::map<LinkId, std::set<HeapId>> heaps_by_link_;
  OwnerEnds owner_ends_{pool_};
  Takeovers takeovers_{pool_};
};

}  // namespace farheap::coordinator
