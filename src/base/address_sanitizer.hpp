// AddressSanitizer's calls, which are there whenever the program has it, however farheap was built.
#pragma once

#include <cstddef>

// NOLINTBEGIN(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming,readability-redundant-declaration,readability-inconsistent-declaration-parameter-name)
extern "C" {
[[gnu::weak]] void __sanitizer_start_switch_fiber(void** fake_stack_save, const void* bottom,
                                                  std::size_t size);
[[gnu::weak]] void __sanitizer_finish_switch_fiber(void* fake_stack_save, const void** bottom_old,
                                                   std::size_t* size_old);
[[gnu::weak]] void __asan_unpoison_memory_region(const volatile void* addr, std::size_t size);
[[gnu::weak]] void* __asan_get_current_fake_stack();
[[gnu::weak]] void* __asan_addr_is_in_fake_stack(void* fake_stack, void* addr, void** beg,
                                                 void** end);
[[gnu::weak]] void __lsan_register_root_region(const void* p, std::size_t size);
[[gnu::weak]] void __lsan_unregister_root_region(const void* p, std::size_t size);
}
// NOLINTEND(bugprone-reserved-identifier,cert-dcl*,readability-identifier-naming,readability-redundant-declaration,readability-inconsistent-declaration-parameter-name)

namespace farheap {

/// If not, none of those may be called.
inline bool has_address_sanitizer() { return &__asan_get_current_fake_stack != nullptr; }

}  // namespace farheap
