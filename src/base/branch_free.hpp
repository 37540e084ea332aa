// Choices that the processor cannot predict, made with no branch. A wrong guess costs as much as
// fifty instructions.
#pragma once

namespace farheap {

/// For a pointer, or an integer of at least 16 bits.
template <class Word>
[[gnu::always_inline]] inline Word choose(bool takes_first, Word first, Word second) {
#if defined(__x86_64__) && !defined(__clang_analyzer__)
  // Compilers turn any portable form back into a branch when what follows is simpler on one side.
  // Clang defines only the lowest bit of a bool's register.
  asm("testb $1, %1\n\tcmovnz %2, %0" : "+r"(second) : "q"(takes_first), "r"(first) : "cc");
  return second;
#else
  return takes_first ? first : second;
#endif
}

template <class Object>
[[gnu::always_inline]] inline Object& or_else(Object* object, Object& otherwise) {
  return *choose(object != nullptr, object, &otherwise);
}

}  // namespace farheap
