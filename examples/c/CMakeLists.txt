cmake_minimum_required(VERSION 3.16)
project(walks LANGUAGES CXX)

set(CMAKE_CXX_STANDARD 17)
if(NOT CMAKE_BUILD_TYPE)
    set(CMAKE_BUILD_TYPE Release)
endif()
add_compile_options(-Wall -Wextra -Werror)

find_package(hashferry 0.3 REQUIRED)

# For `hashferry run`.
add_executable(walks ported.cpp)
target_link_libraries(walks PRIVATE hashferry::static)

set(MPI_CXX_SKIP_MPICXX ON)
find_package(MPI COMPONENTS CXX)
if(MPI_FOUND)
    # For `mpirun`: the solver as it was, and as it is after the port.
    add_executable(walks-dense dense.cpp)
    target_link_libraries(walks-dense PRIVATE MPI::MPI_CXX)

    add_executable(walks-mpi ported.cpp)
    target_compile_definitions(walks-mpi PRIVATE WITH_MPI)
    target_link_libraries(walks-mpi PRIVATE hashferry::shared MPI::MPI_CXX)
endif()
