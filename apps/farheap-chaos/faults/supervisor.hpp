// Starts, stops and replaces the client processes of one heap, and notices when one crashes.
//
// A new owner starts only when the last one has opened the heap or died, so owners take the heap in
// the order of their numbers. Not thread-safe.
#pragma once

#include <memory>
#include <string>
#include <vector>

#include "base/clock.hpp"
#include "check/report.hpp"
#include "cluster/child_process.hpp"
#include "farheap/function_ref.hpp"
#include "history/history.hpp"
#include "workload/client.hpp"

namespace farheap::chaos {

class Supervisor {
 public:
  /// Starts the first owner, with `environment` added to this process's.
  Supervisor(ClientOptions options, std::vector<std::string> environment, Report& report);

  const std::string& heap() const { return options_.heap; }
  Owner owner() const { return options_.owner; }
  std::uint64_t budget_bytes() const { return options_.budget_bytes(); }
  /// What the network calls the present owner.
  std::string name() const;

  /// `kill -9`, with no successor until `start`.
  void kill();
  void start();
  /// Asks the owner to close the heap. `settle` starts its successor.
  void close();
  /// Returns when the owner has stopped working. Have it leave next.
  void prepare_to_leave();
  /// Has the owner end with its heap open, and records from its exit status whether that saved it.
  void leave(Duration patience);
  void pause();
  void resume();
  /// Has the owner fork its children, and returns when all but the last have ended.
  void fork();
  /// Returns when the owner has stopped using the pool. Depose it next.
  void quieten();
  /// Starts a successor beside the owner, whether that is paused or running.
  void depose(bool take_over);
  void ask_for_handover();

  /// Waits until the present owner has saved something. False at the deadline, or if one owner
  /// after another gives up.
  bool wait_for_save(Instant deadline);
  /// The same, and waits for deposed owners to end. Reports a hang at the deadline.
  bool settle(Instant deadline);
  /// Kills the owner, and has another read everything and write nothing. False if that one goes
  /// for `patience` without reading anything.
  bool audit(Duration patience);
  /// The same, but reports a hang.
  void finish(Duration patience);
  /// Runs `make`, and has an owner read the clone if it returns true. The clone's history is this
  /// heap's, as if its owner had crashed at some moment of that call.
  bool audit_clone(const std::string& clone, FunctionRef<bool()> make);

 private:
  struct Child {
    std::string name;
    std::unique_ptr<cluster::ChildProcess> process;
  };

  /// For a clone. It starts no owner.
  Supervisor(const Supervisor& original, const std::string& clone);

  void request(int signal, Call answer);
  bool alive(Child& child);
  bool owner_did(Call call, Position since) const;
  /// The same, and moves `since` past the events that it has ruled out.
  bool watch_for(Call call, Position& since) const;
  bool wait_for_exit(Child& child, Instant deadline);

  ClientOptions options_;
  std::vector<std::string> environment_;
  Report& report_;
  History history_;
  Child owner_;
  Position owner_started_ = 0;
  bool closing_ = false;
  std::vector<Child> deposed_;
};

}  // namespace farheap::chaos
