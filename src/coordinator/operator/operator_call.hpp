// One call of an operator's, from its arguments to its answer. A step that fails throws `Refusal`.
#pragma once

#include <string>

#include "coordinator/heaps/ownership.hpp"
#include "coordinator/operator/operator_desk.hpp"
#include "coordinator/operator/operator_json.hpp"

namespace farheap::coordinator {

class OperatorDesk::Call {
 public:
  Call(OperatorDesk& desk, LinkId link, const std::string& arguments)
      : desk_(desk), pool_(desk.pool_), link_(link), arguments_(Json::parse(arguments)) {}

  void run(const std::string& command, const std::string& leader);

 private:
  void answer(const Json& body);
  void answer_as_leader(const Json& body);
  void answer_when_stored(const Json& body);
  /// Has the caller ask again, if there is a reason.
  static void wait_for(const std::string& reason);
  /// Until then, a heap that the catalog lacks may exist, and a name may be another heap's.
  void wait_for_every_name();
  /// The same for a call that changes nothing, and so needs no witnesses.
  void wait_for_every_heap();
  /// Finds removed heaps too.
  Heap* heap_with_id(const std::string& text);
  /// The heap with that "id". Without one, "heap" is a name within "tenant", or an ID.
  Heap& find_heap();
  /// "server" is an ID, or the address of the last server to have joined there.
  Server& find_server();
  void init_pool();
  void survey();
  /// Until etcd has been checked, the servers' copy may yet replace its quotas and drains.
  void wait_for_settings();
  void set_quota();

  // In heap_calls.cpp.
  void adopt();
  void list_heaps();
  void show_heap();
  void list_versions();
  void require_no_readers(const Heap& heap) const;
  /// Returns `kAbsent` or `kSilent`.
  OwnerState require_no_answer(Heap& heap);
  /// It names the owner, so that a repeat of the call releases no later one.
  void release_heap();
  void remove_heap();
  void remove_disputed(HeapId heap, const Json& body);
  /// A frozen heap's record stays in doubt until an operator acts.
  void wait_for_record(const Heap& heap);
  /// The shards whose copies would pass on trust, less those that the caller has been told of.
  Json list_unannounced_shards(const Heap& heap);
  void waive_checks(Heap& heap);
  void review_now(const Heap& heap);
  void accept_loss();
  static void require(const protocol::HeapReply& reply);
  void start_import();
  void finish_import();
  void request_digests();

  // In server_calls.cpp.
  Json describe(const Server& server) const;
  void show_server();
  void drain_server();
  void stop_server();
  void forget_server();

  OperatorDesk& desk_;
  Pool& pool_;
  LinkId link_;
  Json arguments_;
};

}  // namespace farheap::coordinator
