// The writes that this thread has given to its loops and dropped, and that are not yet made.
//
// The program cannot await those. So whatever their thread does later with their keys comes after
// them: each such call first moves them along, and waits.
#pragma once

#include <cstdint>
#include <memory>
#include <optional>
#include <string_view>

namespace farheap::runtime {

class OpenHeap;
class Space;

class DroppedWrites {
 public:
  /// What a call is about to use: a heap, a container, or one key of that.
  struct Use {
    bool covers(const Space& written, std::string_view its_key) const;

    const OpenHeap* heap = nullptr;
    const Space* space = nullptr;
    std::optional<std::string_view> key;
    /// Of a visit. The loop that has the same lines keeps its writes in order with it.
    const void* lines = nullptr;
  };

  class Source {
   public:
    /// Whether the caller must wait for one of this loop's. Throws `UsageError` if that is waiting
    /// for the caller's guard.
    virtual bool has_dropped_write(const Use& use) const = 0;
    /// It resumes nothing of the program's.
    virtual void advance_writes() = 0;

   protected:
    ~Source() = default;
  };

  /// It orders the operations of all the loops of a thread.
  static std::uint64_t next_serial() { return ++last_serial; }

  /// A loop is listed for as long as it has any.
  static void add(const std::shared_ptr<Source>& loop);
  static void remove(const Source& loop);

  static bool may_precede_any() { return may_have_any; }
  static bool precede(const Use& use) { return may_have_any && precede_slowly(use); }
  static void await(const Use& use) {
    if (may_have_any) [[unlikely]]
      await_slowly(use);
  }
  static void await(const Space& space, std::string_view key) {
    if (may_have_any) [[unlikely]]
      await_slowly({.space = &space, .key = key});
  }

 private:
  [[gnu::cold]] static bool precede_slowly(const Use& use);
  [[gnu::cold]] static void await_slowly(const Use& use);

  static constinit inline thread_local std::uint64_t last_serial = 0;
  static constinit inline thread_local bool may_have_any = false;
};

}  // namespace farheap::runtime
