// A `HashMap` that is used through pipelines and event loops, often with a deadline.
#include <exception>
#include <span>
#include <utility>
#include <vector>

#include "farheap/loop.hpp"
#include "farheap/task.hpp"
#include "workload/subject.hpp"
#include "workload/value.hpp"

namespace farheap::chaos {
namespace {

struct CellVisitor {
  using Note = Event*;
  static void read(std::uint32_t /*index*/, const Cell& cell, Note& event) {
    event->seen = cell.token(event->key);
  }
  static void update(std::uint32_t /*index*/, Cell& cell, Note& event) {
    event->seen = std::exchange(cell, Cell::make(event->key, event->began)).token(event->key);
  }
};

class VisitSubject final : public Subject {
  using Cells = HashMap<std::uint32_t, Cell>;
  using Visits = Pipeline<std::uint32_t, Cell, CellVisitor>;
  using LoopVisits = LoopPipeline<std::uint32_t, Cell, CellVisitor>;
  using Visit = Visits::Visit;

 public:
  VisitSubject(Heap& heap, Recorder& recorder)
      : Subject(recorder, Container::kVisits, 4000),
        heap_(heap),
        cells_(heap.root<Cells>(name_of(Container::kVisits))) {
    lies_in(cells_.space());
  }

 private:
  void step(Key key, Dice& dice) override {
    const std::uint32_t roll = dice.below(100);
    if (dice.one_in(2000)) {
      call_in_loop(Call::kFlush, {},
                   [&](Loop& loop, Token) { return loop.flush(heap_, any_deadline(dice)); });
    } else if (roll < 30) {
      visit_several(dice);
    } else if (roll < 55) {
      call_in_loop(Call::kPut, key, [&](Loop& loop, Token token) {
        return loop.put(cells_, +key.index, Cell::make(key, token), any_deadline(dice));
      });
    } else if (roll < 60) {
      call_in_loop(Call::kErase, key, [&](Loop& loop, Token) {
        return loop.erase(cells_, +key.index, any_deadline(dice));
      });
    } else if (roll < 70) {
      read(key);
    } else {
      save(key, cells_.ref(key.index), dice);
    }
  }

  Seen look_up(Key key) override {
    const ReadGuard<Cell> cell = cells_.find(key.index);
    return cell ? cell->token(key) : kAbsent;
  }

  static Deadline any_deadline(Dice& dice) {
    if (!dice.one_in(4)) return {};
    return std::chrono::microseconds(dice.below(dice.one_in(2) ? 500 : 500'000));
  }
  template <class T>
  static T result_of(Loop& loop, Operation<T> operation) {
    for (loop.poll(); !operation.is_done(); loop.poll()) sleep_for(std::chrono::microseconds(200));
    return operation.take();
  }
  template <class Start>
  void call_in_loop(Call call, Key key, Start start) {
    recorder().call(call, key, [&](Token token) -> Seen {
      try {
        Loop loop;
        result_of(loop, start(loop, token));
        return kAbsent;
      } catch (const DeadlinePassed&) {
        return std::nullopt;
      }
    });
  }

  LoopVisits::Result run(std::span<const Visit> visits, Dice& dice) {
    if (dice.one_in(2)) {
      Loop loop;
      LoopVisits pipeline(loop, cells_);
      return result_of(loop, pipeline.try_visit(visits, any_deadline(dice)));
    }
    LoopVisits::Result result;
    Visits pipeline(cells_);
    pipeline.start(visits, [&](std::span<Visit> done, const std::exception_ptr& error) {
      result = {{done.begin(), done.end()}, error};
    });
    pipeline.wait();
    return result;
  }

  // Its reads count as a scan's, since they end only with the batch's writes.
  void visit_several(Dice& dice) {
    std::vector<Event> events(dice.between(1, 16));
    std::vector<Visit> visits;
    for (Event& event : events) {
      event.key = key_at(dice.key(keys()));
      const bool updates = dice.one_in(3);
      if (updates) event = recorder().begin(Call::kUpdate, event.key);
      visits.push_back({event.key.index, &event, updates});
    }
    recorder().act(Call::kScan, key_at(0), [&](Token scan) {
      LoopVisits::Result result = run(visits, dice);
      visits = std::move(result.visits);
      for (const Visit& visit : visits) {
        const bool has_run =
            visit.outcome == VisitOutcome::kVisited || visit.outcome == VisitOutcome::kAbsent;
        if (has_run) recorder().scanned(scan, visit.note->key, visit.note->seen);
      }
      try {
        if (result.error) std::rethrow_exception(result.error);
      } catch (const DeadlinePassed&) {  // NOLINT(bugprone-empty-catch): the outcomes say which.
      }
    });
    for (const Visit& visit : visits) {
      const bool is_made = visit.outcome == VisitOutcome::kVisited;
      if (visit.writes) recorder().end(*visit.note, is_made ? Outcome::kOk : Outcome::kDeclined);
    }
  }

  Heap& heap_;
  Cells cells_;
};

}  // namespace

std::unique_ptr<Subject> open_visits(Heap& heap, Recorder& recorder) {
  return std::make_unique<VisitSubject>(heap, recorder);
}

}  // namespace farheap::chaos
