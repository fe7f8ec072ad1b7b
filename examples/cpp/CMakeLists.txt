cmake_minimum_required(VERSION 3.16)
project(examples LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 20)
if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE Release)
endif()
add_compile_options(-Wall -Wextra -Werror)
if(CMAKE_SYSTEM_PROCESSOR STREQUAL x86_64)
    # Without it, std::popcount is a call.
    add_compile_options(-mpopcnt)
endif()

find_package(hashferry 0.3 REQUIRED)

foreach(example IN ITEMS heat own_arrays own_index own_pairs propagation walks)
    add_executable(${example} ${example}.cpp)
    target_link_libraries(${example} PRIVATE hashferry::shared)
endforeach()
