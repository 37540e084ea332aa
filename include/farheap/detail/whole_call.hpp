// For a call that makes several changes in turn.
#pragma once

namespace farheap::runtime {
class Caller;
}

namespace farheap::detail {

/// From its caller's first change to a heap until it ends, that heap is neither handed over nor
/// closed. Only its own thread or task may end it.
class WholeCall {
 public:
  WholeCall();
  WholeCall(const WholeCall&) = delete;
  WholeCall& operator=(const WholeCall&) = delete;
  ~WholeCall();

 private:
  runtime::Caller& caller_;
};

}  // namespace farheap::detail
